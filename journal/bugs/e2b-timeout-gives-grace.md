# A command that ignored SIGTERM outlived its timeout

**Found by** a tester of the fixes for 0.9.

**How it showed.** It wrote its answer 3 s after the SDK had raised a timeout, and a child that ignored the signal was never killed.

**Cause.** The front used `spares_daemons`, which copies `timeout -k 5` for Inspect.

**Fix.** `exec` gained `no_grace`, with which the group gets SIGKILL at the limit.

**Test.** `test_a_timeout_kills_a_child_that_ignores_sigterm`.

**Cost.** None.
