# Dead orphans used up a container's processes

**Found by** the independent test of [making the entrypoint process 1](entrypoint-is-not-process-1.md). No release had it.

**How it showed.** Under an entrypoint that ended in `tail`, no command could fork after about 4,096 short background jobs.

**Cause.** Process 1 inherits orphans, and one that it has not reaped counts towards `pids.max`. Docker leaves them too, but sets no limit.

**Fix.** Five times a second the shim raises the limit by the dead children of that process (`zombies.rs`). Each holds one of the machine's process ids, so it stops at a sixteenth of those.

**Test.** `test_orphans_do_not_use_up_the_processes` and `test_living_orphans_use_up_the_processes` in `scenarios/adapters/test_entrypoint_endings.py`.

**Options that lost,** by reasoning. Only a parent can reap, and to ignore SIGCHLD for it breaks its `wait`. A supervisor inside the namespace could adopt orphans, but `kill -9 -1` would then take a command's outcome with it.

**What is left.** With the kernel's default of 32,768 ids that is only 2,048 more. Thousands of orphans between two looks still reach the limit. It was run only with cgroup v1.

**Cost.** The shim of a lease with such an entrypoint wakes five times a second.
