# A command took its own score away by lowering a limit of the init

**Found by** a review of outcomes.

**How it showed.** After `prlimit --pid 1 --nofile=3`, every `exec` was `interrupted`, and the promised new container never came.

**Cause.** The init could receive no descriptors, so no supervisor reported. The shim blames a silence that it cannot explain on the outside, and left the living container in place.

**Fix.** The init sets its saved group id to 65534. Without `CAP_SYS_RESOURCE`, which no container has, `prlimit` reaches only a process whose three group ids all equal the caller's, and no caller can equal both 0 and 65534. Supervisors inherit that, and a command loses it at its `exec`. The shim also kills a container that has left a command's ending unknown.

**Options that lost.** The review proposed a seccomp rule. That cannot name supervisors, gVisor applies no profile by default, and the kernel ignores the upper half of the process id, so an exact rule would take one clause for each bit. It was not built.

**Test.** `test_no_command_lowers_a_limit_of_the_init` in `scenarios/outcomes/test_own_doings.py`. `test_a_signal_with_no_record_is_not_taken_for_a_stop` had used this same hole for its set-up, and now starts its host with no room for signals.

**Cost.** `prlimit` cannot read the init's limits either. `/proc/1/limits` still can.
