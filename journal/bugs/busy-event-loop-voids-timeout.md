# A busy event loop took the score from a trial that timed out

**Found by** a review of [the fix for a slow store](slow-store-is-agents-timeout.md).

**How it showed.** With no fault at all, a framework's loop that worked in steps of 70 ms for 28 s counted as 27 s of outage. A later timeout of the agent's then had no score.

**Cause.** The probe takes several turns of that loop, so each answer seemed to be over 250 ms behind the quickest.

**Fix.** A slow probe is timed again in a thread with its own loop and connection, against the same server, and the shorter time counts.

**Options that lost.** To subtract the loop's lateness, or to pass over such probes, would hide a slow store whenever the loop is busy. Neither was built.

**What is left.** A machine so busy that it slows the thread or the server as well still counts as an outage.

**Test.** `test_a_busy_event_loop_is_no_outage_and_hides_none` in `scenarios/adapters/test_harbor_scores.py`.

**Cost.** One more call, on a new connection, for each slow probe.
