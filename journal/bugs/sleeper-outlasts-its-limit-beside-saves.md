# A sleeping command outlasts its limit beside slow saves

**Found by** the review of what the journal had left open.

**How it showed.** `sleep 8` exited with 0 under a limit of 5 s, while a daemon of its lease called `fsync` in a loop on a slow store.

**Cause.** The clock stops while the whole container sleeps and one of its requests is overdue, since a command may be waiting for a daemon.

**Still open.** At its deadline, `sleep 8` is in the same system call as a loop that sleeps until the daemon has saved. A rule that charges one charges the other, whose result then depends on the store. That is reasoned, and the second program was not run.

**Test.** `test_a_daemons_saves_extend_no_time_limit` in `scenarios/outcomes/test_unexcused_waits.py` is an expected failure.
