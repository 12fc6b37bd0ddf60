# A few retried errors of the store take a passing trial's score

**Found by** a review of [the fix for an outage under a task's own timeout](outage-under-tasks-own-timeout-is-scored.md).

**How it showed.** In 45 s, 15 of about 900 uploads got a 500, and each retry worked. The trial had no score, as outages had "kept its processes waiting for 2.2 s".

**Cause.** By reading, `Clock::note` adds up to a tick of 250 ms to each separate failure, since the host's count lags. That is generous to a command's time limit, but the adapter sums it over a whole trial.

**What is left.** It is open, and no fix was built. The host should report the sum without those ticks. The adapter cannot tell them from real waits, so if it passed over short ones, or forgot old ones, a store that fails often and briefly could trip a test's own limit and be scored.

**Test.** `test_lone_errors_of_the_store_take_no_score_away` in `scenarios/test_harbor_scores.py` is the expected failure.
