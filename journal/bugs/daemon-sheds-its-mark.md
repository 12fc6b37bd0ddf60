# A daemon that had reset its limits outlived its command's time limit

**Found by** the independent test of clients.

**How it showed.** After `kill -9 -1`, a daemon that was started through `su`, or after `ulimit -m`, went on writing after `timed_out`.

**Cause.** With its supervisor dead, an orphan was known only by [its mark](daemon-outlives-limit-after-kill-all.md), which is a limit that any program may set.

**Fix.** After a kill, the shim also kills whatever is in the command's cgroup, which no process can leave, until a listing has nothing new. If that never happens it kills the container.

**Two holes that 0.5 left.** Past 256 commands that still had processes, a command got no cgroup. That bound is gone: a cgroup is taken only while it has a process, so the container's limit on processes bounds them already. A command that cannot be given one, or cannot join it, does not start, and the guess of `out_of_memory` for such commands is deleted.

That refusal at once failed the test of the Kubernetes manifests. In its pod, the mount of cgroup v1 starts at the pod's own cgroup, so the shim had never found a container's, and had silently gone without cgroups for commands and without counts of kills. It now finds it.

Under gVisor there is no cgroup, and the tested release has no subreapers, so the mark is all that there is. There the supervisor now adds a seccomp filter under which setting that one limit succeeds and changes nothing.

**Options that lost.** Ending the container whenever a process cannot be placed would also kill services that earlier commands had started through `su`. Refusing the call with `EPERM` would, as far as we know `pam_limits`, fail `su` itself. Neither was built.

**With no cgroups.** runc or crun that is told to make none has only the mark too, and Linux gave the init no right to add the filter. It has had that right since it [makes namespaces](entrypoint-is-not-process-1.md). `test_a_time_limit_needs_no_cgroup` in `scenarios/commands/test_later_calls.py` shows it.

**Tests.** `test_a_time_limit_kills_a_daemon_that_has_shed_its_mark` in `scenarios/commands/test_command_kills.py`, and `scenarios/commands/test_command_cgroups.py`.

**Cost.** A read or two of the cgroup for each command that is killed.

Each command's start and end also read a counter of every cgroup that its container has made.
