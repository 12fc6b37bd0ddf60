# Whose doing an end was

**The problem.** A task whose entrypoint ends has no score, and trainers give it the lowest, since an agent may have brought that about. A trial that the machine disturbed is dropped. The host told only one command of each loss, and said nothing with a service's end. So the adapters worked the cause out, with about 150 lines: an exit of 137 or 126, a shell's `$PPID`, the names of session leaders, a list of signals that mean a crash, and one more command to hear of a loss.

**How we knew.** Two independent tests gave the lowest score to samples that had earned 1.

| the machine killed | wrong | why |
|---|---|---|
| the container, just after the scorer | 22 of 24 | Another call had taken the one report of the loss, and its caller had passed over it |
| process 1 | 12 of 12 | The host did not count that as a loss at all |

**The design.** The host keeps the lease's first loss for good, and gives it with every answer of `services`. It records each service's end with the loss that was known then, after a fresh look at the container and the mount. Asking uses nothing up. A command's outcome says whether process 1 had ended, and `services` then waits until that end is recorded. The adapters only read those fields.

| option | why not |
|---|---|
| Fail every command after a loss | A lease could never go on in a new container, which the manual promises |
| Have each adapter keep the one report | The report may go to a caller that is not the adapter, such as an agent with the workspace |
| Blame a service's end on a loss only if that hit it | A service can exit of a lost worker or a damaged file, much later. To void too much costs a repeat, and to void too little a wrong score |

## A SIGKILL to process 1

Linux drops a SIGKILL that is sent to process 1 from its own namespace. It keeps no record of the sender of one that arrives, not even for a tracer. So the host lists the ways in which a lease can cause one, and blames the machine for the rest.

| the lease's way | its evidence |
|---|---|
| its limit on memory | A kill that its own cgroup counted in the last second or so. Any kill since its start would hide a later one from outside. So would the whole container's count, which we first used, beside a command that keeps running out of memory |
| `prlimit --pid 1 --cpu` | The hard limit, which nothing in a container can raise again |
| giving process 1 the mark of a command that then times out | The mark |
| a tracer | An attach in the container, until process 1 has been seen untraced and has outlived that |
| a daemon of a command that ran before it, in the namespace above | Such a process was there at its start. The adapters' one such command in a fork runs the agent's shell, so its daemons are killed |

The supervisor leaves process 1 unreaped until the shim has read these. The kernel reports its end only after those of the commands that it kills, so the shim reads its exit status from `/proc`, where it shows as soon as the signal is sent.

**Tracers.** A tracer can have the kernel kill process 1, with `PTRACE_O_EXITKILL` or by injecting the signal. The status, the limits and the counters are then those of a kill from outside, and we first took that for impossible to tell. But the evidence can be made beforehand. In a container with a process 1, the init holds each `PTRACE_ATTACH` and `PTRACE_SEIZE` with a seccomp listener, counts it, and lets it go on. It does not ask whose thread the call names, since that could change before the call goes on. The cost is that no program there can install a listener of its own, as Linux allows one. For the same reason a host that itself runs under a listener counts nothing.

| option | why not |
|---|---|
| refuse to attach to id 1 | its other threads have other ids |
| refuse every attach | LeakSanitizer and `gdb -p` need it, and Docker allows it |
| be process 1's tracer ourselves | it would stop at every signal, even one that it ignores |
| give process 1 a capability that commands lack, or a Landlock domain | either also shuts `/proc/1/fd/1` |
| look at `TracerPid` now and then | an attach and a kill take microseconds |
| the kernel's connector for process events | it serves only the machine's first namespaces, so not a host in a pod |

**A killed supervisor.** The init then adopts process 1, and had reaped it at once. That took the evidence away, so a kill at its own limit on CPU time passed for one from outside. The init now leaves it unreaped too, and reaps nothing else meanwhile.

**What cannot be told.** A command that takes its mark off process 1 again, just as that is killed for it, leaves no evidence either. In the other direction, a signal from the machine to an ordinary service, or one that process 1 handles, looks just like a command's. A shutdown signals the init too, and is recognised by that. It may reach the service first, so an end is recorded only after half a second, unless it came at the service's start.

## Process 1 in forks

A fork's entrypoint had been an ordinary service, so that its end would not kill the scorer. It was then scored without its services, in silence. Now the session records which service is first, and an end is never silent:

| it ends | then |
|---|---|
| while a fork starts | `fork` or `restore` raises `Invalid`, and nothing has changed. The agent cannot void its score by breaking the entrypoint |
| later, in a fork | That fork raises `EntrypointEnded`. One bad try does not end a search |
| later, after the trial's own `restore` | The trial has no score, as it would have without the `restore` |

## Process 1 under gVisor

The gVisor of December 2022 has no `setns`, so we had thought that commands could not join another process 1. But after `unshare(CLONE_NEWPID)` every later child of the caller is in the new namespace, so the init can make it itself. A supervisor would then be inside too. `kill -9 -1` would kill it, and leave its command to the task's process 1, which reports nothing. So those commands are the init's own children, by the code that already stood in for a killed supervisor. The init can start nothing once that process 1 has ended, so it exits, with a status that says so. That is what plain `runsc` does.

The other choice was to keep an ordinary service, and to end the container with it. `kill -9 -1` would then have ended a task that plain `runsc` spares, and an entrypoint that checks `$$` could not start.

**Cost.** A command beside process 1 reads three files of `/proc` at its start and at its end. Under gVisor the init has `CAP_SYS_ADMIN`, which every command drops, and a command that is killed at its limit there has a `cpu_seconds` of 0.

**Tests.** `scenarios/commands/test_service_endings.py` and `scenarios/adapters/test_entrypoint_endings.py`.
