# A sleeping command outlasts its limit beside slow saves

**Found by** the review of what the journal had left open.

**How it showed.** `sleep 8` exited with 0 under a limit of 5 s, while a daemon of its lease called `fsync` in a loop on a slow store.

**Cause.** The clock stops while the whole container sleeps and one of its requests is overdue, since a command may be waiting for a daemon.

**No fix is possible.** Both of these were run with a limit of 6 s, beside a daemon that saves 100 KB in a loop, on a store that takes 300 ms for a request.

| command | its daemon | right outcome, as on a local disk | outcome |
|---|---|---|---|
| `sleep 8` | never ends | timed out | exits 0 |
| `sleep 2; [ -e saved ] \|\| sleep 6` | makes `saved` after 20 saves | exits 0 | exits 0 |

At 6 s each is in `nanosleep` with 2 s left, and its daemon is in `fsync`. Give the second command the first one's daemon, and even its code is the same, while its right outcome is to time out. The two runs then differ only in whether the daemon is going to end, which no host can know at the limit. Nor can it decide afterwards: a command that sleeps for 8 s by mistake, beside a daemon that happens to end, leaves the same record as one that waited for it.

So one of them must be misjudged. To charge the sleep would give 0 to right solutions that poll a database as it starts. To excuse it gives time only to a command that uses no CPU.

Under the adapters, [a sound store's latency](harbor-limits-count-ordinary-latency.md) is left out in the same way, up to nine times the limit. That made this bug worse: the independent test of that fix had a solution sleep for 18 s under a limit of 6 s and get 1, on a healthy store. The proof holds there too, since a test that waits on a socket for its database looks like an agent that waits on one for its model. We kept the fix, because without it right solutions get 0 with no fault and no intent. `test_saves_in_the_background_buy_a_sleeper_no_time` is its expected failure.

These rules for the grace were weighed later, and not built. Each passes that test and leaves the bug.

| no grace while | right solution that it times out | sleeper that still gains |
|---|---|---|
| a thread of the command is in `nanosleep` | `until pg_isready; do sleep 1; done` | one that waits on a socket, as for a model |
| its longest single sleep lasts | one with a slow heartbeat | ten sleeps of 1 s |
| a thread of it has not woken since the last look | one long query that commits often | one with a timer |
| the saver is another command's, or outlives this one | any client of a database | one that starts and stops its own |

**Tests.** In `scenarios/outcomes/test_unexcused_waits.py`, `test_a_daemons_saves_extend_no_time_limit` is an expected failure, and `test_a_command_that_sleeps_until_a_daemon_has_saved_is_not_timed_out` is its twin.

**How it ended.** The proof holds, but its premise went. A sealed session's `fsync` waits for nothing, so the right solution needs no excuse, and under [one rule](../one-rule-for-time-limits.md) a slow save stops no clock. `grace` is gone too. All three tests are now plain ones, and the twin runs in a sealed session.
