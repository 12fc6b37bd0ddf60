# A cancelled command of Inspect ran on, with no limit

**Found by** the independent test of the clients. No release had it.

**How it showed.** An agent had 3 s and its command a `timeout` of 5. The command's 14 s of work finished beside the scorer, and got 1.

**Cause.** Such a command is a child of the program `timeout`. A cancellation killed only that first process, and the host's limit went with it.

**Fix.** The wrapper has `--foreground --signal=KILL`, and a cancellation sends it SIGALRM, at which it kills its child alone. SIGKILL follows after 10 s, in case the command has stopped it. The `timeout` of busybox lacks these flags, and is no longer used: it becomes its command, so it changed nothing. Nor is that of uutils, which the independent test of this fix found to die of SIGALRM.

**Test.** `test_a_cancelled_command_ends_and_its_service_lives_on` in `scenarios/adapters/test_inspects_timeouts.py`.

**Option that lost,** by reasoning. To signal the group would end the services that the command had started.

**Cost.** One more command in each sandbox, which asks `timeout` for its version.
