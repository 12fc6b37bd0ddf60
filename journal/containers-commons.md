# One cgroup for all of a host's containers

## The problem

Limits reserve nothing, so containers that each keep to their own can fill a machine. Testers of 0.8 showed what followed: the host thrashed and lost every lease, or right commands were scored for a neighbour's processes. Under crun each container also weighed as much as the whole host.

## The choices

No option was measured against another.

| question | chosen | rejected, and why |
|---|---|---|
| who makes the cgroup | the runtime, as the parent in a container's path. The shim then sets its limits, before anything runs | the host at its start: in version 2 it would have to switch controllers on itself, and the limits would miss a later change to those above |
| where | below the host's own cgroup, and beside it in version 2 | at the root, which would escape the operator's cap. crun starts every path of version 1 there, so its view has the host's cgroups bound over the roots. That at first hid the limits above from the shim, which now keeps the real roots aside |
| the host's memory | a quarter, up to 6 GiB | its exact budget: by default that is 1.9 GiB, which would leave a small machine nothing |
| the cores | the weight of the host's cgroup if that lies beside it, or else that of one thread for each container, up to the number of cores. The default of one thread for all [starved them](bugs/containers-share-one-threads-weight.md) | a thread's weight for each core. That was built first, but all of it falls on one core when one thread is busy, and on a loaded machine it takes the share of the whole cgroup above from the host |
| the host's pages | `mlock2` with `MLOCK_ONFAULT` on its mapped files | `mlockall`, under which the allocator's `madvise` fails and no memory goes back |
| whose limit refused a `fork` | the container's count, with `pids.peak` below its limit, which [is kept above an old peak](bugs/a-once-full-container-is-scored-for-its-neighbours.md). Since Linux 6.11, in version 2, the counts of the cgroups above | sampling `pids.current`, which misses a brief peak |

## What is left

- Where the kernel counts refusals by limit, every container that is running something is `interrupted`. No file of version 2 then says who asked: `pids.events` and `pids.events.local` both count at the limit, and a refused fork moves the asker's peak only if that was at its present count. The option `pids_localevents` brings the old count back, but for the whole machine. A tracer of every `clone`'s result would tell, at the price of BPF on every host.
- Under gVisor a fork bomb has no score. Its 32 processes took 1,337 of the machine's ids, so at the default limit of 4,096 it runs out of those long before gVisor refuses it a fork. An honest job of 100 workers ends in the same way, and to score that was [the earlier bug](bugs/gvisor-dies-far-below-its-limit-on-processes.md). A limit that the ids always suffice for would refuse that job its forks. The container gets half of what all share, also under a cgroup's cap, so one bomb leaves its neighbours the other half.
- Processes outside the containers can still use up `pid_max`, which no cgroup counts.
- The tests run with cgroups of version 1. With version 2, on Linux 6.12, a check by hand under runc and crun showed the three limits, the `interrupted` and the removal. A kill for memory and gVisor were not tried there.
