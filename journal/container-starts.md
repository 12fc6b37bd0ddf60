# Containers in a storm

## The problem

In [the step of full size](full-size-step.md) a child cost its host 500 ms of CPU for 25 ms of commands, and nearly every pause waited out its 3 s. Half of that CPU was the runtime's and the shim's.

[`container_storm.py`](experiments/container_storm.py) repeats it on one machine. Its profile of 108 children under crun, before any change, in ms for each:

| | ms | of which |
|---|---|---|
| crun | 13.8 | its own code and page faults 3.6, `mount` 1.6, namespaces 1.5, loading the filter 1.0, making cgroups 0.7, `pivot_root` 0.6, starting itself again about 1.5 |
| the shim | 12.3 | loading the program 3.7, removing cgroups 1.1, its view about 2 |
| the init | 2.2 | |
| git, the shell and their FUSE | 16 | |
| the host, the server and the store | 13 | |

**The roofline.** The kernel's own work for Docker's namespaces, mounts, cgroups and filter is about 7 ms of crun's 14, and a fork with a copy of a mount namespace is 1. So a container cannot cost much under 10 ms, where it cost 28. Nothing under that floor is possible on a child's way to *ready* unless the work is done before the fork.

## What changed

1. **A zygote.** Shims are forks of one process for each host, and copy one view of the machine, which has no covers. A shim's own memory fell from 2.9 MB to 0.9.
2. **The runtime lies on a read-only mount,** so crun does not mount and start itself a second time.
3. **A pause does not wait for cgroups.** The shim removed nine, and then the host read every cgroup directory, for each lease and before its save. Now one sweep follows all the leases that have ended. A shim locks a byte for its cgroups, so a sweep knows which are left over with no table that an upgrade would lose.
4. **runc and crun start on an empty root,** and the shim moves the lease's files in. That costs a `pivot_root`, and saves the covers on `/etc/passwd` and `/etc/group`. It is for the next step, and every container takes this way so that all tests cover it.
5. **Spares.** After a storm of 8 starts or more, a host starts as many empty containers, one at a time and only in calm, up to 32.

A pause also no longer waits for a container that is still starting. That came after the runs below, and was not timed.

## Each by itself

Release builds on 8 cores of an idle EPYC with Linux 7.3 and cgroup v1, with the `s3` profile. Each row adds one change. Figures are the median and the range of six storms, two in each of three runs. CPU is the whole machine's, with the caller, in ms for each child. Times are p99, in seconds.

| 27 children on one host, crun, FUSE | ready | CPU until ready | CPU in all |
|---|---|---|---|
| before | 0.29 (0.27 to 0.34) | 68 (63 to 82) | 84 (77 to 99) |
| 1, zygote | 0.31 (0.27 to 0.33) | 66 (63 to 72) | 81 (78 to 87) |
| 2, read-only runtime | 0.27 (0.24 to 0.29) | 61 (56 to 63) | 75 (68 to 79) |
| 3, later sweep | 0.29 (0.25 to 0.31) | 65 (57 to 71) | 77 (68 to 83) |
| 4, empty root | 0.28 (0.26 to 0.30) | 64 (62 to 65) | 76 (74 to 78) |
| 5, spares | **0.21** (0.18 to 0.26) | **43** (41 to 45) | 77 (72 to 81) |

| 320 children on ten hosts that share the 8 cores | ready | pause | CPU until ready | CPU in all |
|---|---|---|---|---|
| before | 4.5 (4.0 to 5.6) | 1.5 (1.2 to 1.8) | 96 (82 to 109) | 122 (105 to 136) |
| 1 | 4.4 (3.8 to 5.1) | 1.2 (1.1 to 1.3) | 87 (75 to 99) | 109 (95 to 122) |
| 2 and 3 | 4.0 (3.7 to 4.5) | **0.47** (0.40 to 0.56) | 79 (73 to 84) | 92 (85 to 99) |
| 4 | 3.7 (3.4 to 4.3) | 0.46 (0.36 to 0.53) | 71 (69 to 83) | 86 (81 to 97) |
| 5 | **2.5** (2.3 to 2.8) | 0.48 (0.44 to 0.56) | **52** (48 to 57) | 89 (82 to 98) |

| 27 children, ready | before | 1 to 4 | with spares |
|---|---|---|---|
| crun, overlay | 0.31 (0.24 to 0.36) | 0.28 (0.24 to 0.36) | 0.18 (0.17 to 0.22) |
| runc, FUSE | 0.51 (0.45 to 0.57) | 0.46 (0.42 to 0.48) | 0.20 (0.17 to 0.22) |

**Spares move the work and do not remove it.** A host's first storm with given limits has none, and gets the row of step 4. On one host, steps 1 to 4 are each within the noise there. On a busy machine, counted by cgroup, the zygote alone took 108 children from 62 ms each to 52. The cost in all fell by a tenth on one host and a quarter on ten, so **the goal of 50 ms for a child is still missed**. Spares made during a real episode take a core from it, which was not measured. Nor was any of this timed on cgroup v2.

## What failed, or was not built

| | |
|---|---|
| one read-only cover of the hybrid cgroup for all shims | crun's source passes over `EROFS` there, but 1.8 reports `ENOENT` and fails. Each shim binds a directory instead |
| spares begun by the hint that precedes the fork's commit | It would help a first storm by the commit's 50 ms at most. The hint lacks the limits in force. Not built |
| making the namespaces ourselves | With an empty root that is no longer dangerous, and would save about 7 ms. But an operator who names a runtime should get it |
| fewer cgroups in version 1 | A hierarchy that the runtime skips shows the container its host's cgroups. So the kernel's lock is taken as often as before, only no longer on a pause's way, or on that of a child with a spare |

## What is left

- **The kernel's lock on mounts is now the queue.** In samples of waiting threads, most stood before it, and the largest group was hosts reading a `mountinfo`, probably for git's hook. That would explain why the median child is ready only just before the last.
- runc compiles the filter for each container. The init could load a ready one, now that it starts on a trusted root.
- In version 2 each command joins its cell through `cgroup.procs`, which takes the kernel's global lock. `CLONE_INTO_CGROUP` would not, but the filter must refuse `clone3`.
