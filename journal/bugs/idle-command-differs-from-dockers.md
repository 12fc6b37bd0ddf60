# The idle command differs from Docker's

**Found by** the independent test of the clients.

**How it showed.** An agent's `pkill sleep` ended a task that had asked for `tail -f /dev/null`. With `tty: true` it hung up every service, and a right solution got 0.

**Cause.** Every idle command became `sleep infinity`, which took the signals that process 1 would ignore.

**Fix.** It ends in the task's own words, and ignores the usual signals.

**What is left.** SIGKILL cannot be ignored, and a service cannot be shielded so, since its children would inherit that. Both need the entrypoint to be process 1 of a PID namespace, which was not tried.

**Test.** `test_a_signal_to_the_idle_command_hangs_up_no_service` and `test_an_idle_command_is_the_one_that_the_task_names`.

**Later** the entrypoint [became process 1](entrypoint-is-not-process-1.md), and then [in forks and under gVisor too](../whose-doing-an-end-was.md).
