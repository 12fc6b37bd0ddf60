# gVisor died far below its limit on processes

**Found by** a tester of 0.8.

**How it showed.** A shell with 100 workers exited 137 under a limit of 4,096, and was scored.

**Cause.** The limit was on the machine's cgroup, which counts gVisor's own threads: dozens for each process. The container's death for want of one was put down to the command.

**Fix.** The init mounts gVisor's own `pids` controller and puts the limit there, so `fork` fails as on Linux, and the container lives. The machine's cgroup allows half of all containers' process ids, and a refusal there is `interrupted`.

**What failed.** This gVisor does not hold root to `RLIMIT_NPROC`. Its controller forgets a limit once it is unmounted, so the mount stays, under a cover. Calling every such death `interrupted` would have let a fork bomb void its score at any limit. It still can where gVisor's threads reach the machine's limit first.

**Not mended.** The tester's shell with 100 workers is no longer scored, but still has no outcome: on a busy machine of 32 cores with 32,768 process ids, gVisor needed more than its 12,288.

**Test.** `test_the_limit_on_processes_counts_only_the_containers_own`.
