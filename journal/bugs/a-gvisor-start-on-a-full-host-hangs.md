# Under gVisor, a container that started on a full host hung, or failed as `internal`

**Found by** a tester of 0.9.

**How it showed.** Of 30 containers that started at once under a cap of 800 process ids, 14 were `internal`, and 6 hung even after the host was free again.

**Cause.** gVisor starts its threads inside the container's cgroup. A refusal killed a part of it, and the rest waited for that. Nobody read the cgroup's counts before the start had ended.

**Fix.** The shim watches those counts during the start. At a refusal it kills the runtime and all that is in the cgroup, and the command is `interrupted`. So is a start that fails by itself below a cgroup that has ever been at its limit, since the runtime removes the cgroup with its counts. The error keeps what the runtime said.

**Tests.** `test_gvisor_does_not_hang_in_its_start_on_a_full_host` and `test_a_start_on_a_full_host_is_interrupted`.
