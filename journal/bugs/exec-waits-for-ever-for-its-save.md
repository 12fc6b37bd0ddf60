# `exec` waited for its save with no bound

**Found by** a tester of 0.8.

**How it showed.** On a host that could not use the store, `exec --sync` waited for minutes with a `--timeout` of 5 s, and then reported no outage.

**Cause.** The host left the poll unanswered so that the caller's timeout would run out. But a poll has no deadline while the servers answer other calls.

**Fix.** A poll that is overdue while the lease's host is in an outage, and uploads nothing, is answered with `unavailable`. That alone took 24 s with a timeout of 3 s, since a poll is overdue only after 12 s. So the shim now says after 2 s that a command's save is still running, and the host turns that into either a prompt to ask again or the failure. An answer that a sealed lease's gate holds still takes the 12 s, since an earlier one would show when the command had something to say.

**Test.** `test_exec_gives_up_on_a_save_that_the_store_refuses`.
