# Forks that were resumed in a second call deadlocked

**Found by** the independent stress test.

**How it showed.** Four trials filled four places. Each forked, and resumed its child with `--wait`. All waited for ever.

**Cause.** Only a spawn's ticket named its parent, so the rule for deadlocks saw none.

**Fix.** A resume names its session's parent if that is mounted.

**Tests.** `test_a_deadlock_of_forks_that_are_resumed_apart_is_broken` in `scenarios/queueing/test_room_for_forks.py`.
