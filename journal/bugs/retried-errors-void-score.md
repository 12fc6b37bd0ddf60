# A few retried errors of the store take a passing trial's score

**Found by** a review of [the fix for an outage under a task's own timeout](outage-under-tasks-own-timeout-is-scored.md).

**How it showed.** In 45 s, 15 of about 900 uploads got a 500, and each retry worked. The trial had no score, as outages had "kept its processes waiting for 2.2 s".

**Cause.** By reading, `Clock::note` adds up to a tick of 250 ms to each separate failure, since the host's count lags. That is generous to a command's time limit, but the adapter sums it over a whole trial.

**Fix.** The mount times its waits exactly, for [a fixed price for waiting](../price-of-waiting.md), and no tick is added. An outage counts for the adapters only in a wait that lasts for 1 s, and then from its start. By reasoning, exact sums alone would not do: 40 retries of 50 ms each are 2 s too.

That took a store which failed often, but answered every request within 1 s with its retries, for a slow one. Short waits now [count if failures take over a quarter of the time](../silence-and-errors.md#errors), which `scenarios/outcomes/test_frequent_errors.py` tests.

**Test.** `test_lone_errors_of_the_store_take_no_score_away` in `scenarios/adapters/test_harbor_scores.py`.
