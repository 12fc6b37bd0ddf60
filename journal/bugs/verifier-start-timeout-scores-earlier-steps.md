# An outage at a separate verifier's start left a trial the mean of its earlier steps

**Found by** a later independent test of clients.

**How it showed.** Two steps earn 1 and 0, and the agent timed out in the second. The store was silent past `build_timeout_sec` as that step's verifier started, and the trial had a valid 1.

**Cause.** Harbor drops a verifier's error if its step has one already. The adapter takes a cancellation for a disturbance only after an outage, and counts none before its container runs.

**Fix.** Any cancellation of a verifier's start takes the score away. The agent's own start is left alone, since Harbor records that timeout itself.

**Test.** `test_a_last_verifier_that_an_outage_keeps_from_starting_counts` in `scenarios/adapters/test_harbor_scores.py`.

**Cost.** None.
