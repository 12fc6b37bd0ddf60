# What starting a command costs

## Problem

The goals were 25 ms of CPU for a container with its first command, 3 ms for a later command, and 15 ms for a sandbox with its first. **All three were missed.** A later command came close, and the other two did not.

`forklog bench exec --scale full` runs `busybox true` in 48 leases, eight at a time, and counts the whole machine: the caller, the server, the store and the kernel too. These are from a virtual machine of 8 cores with Linux 7.3 and cgroup v1, on which a page fault is dear and `busybox true` alone takes 1 ms. Each range covers the medians of three alternate runs.

| ms of CPU | the last release | with [the init](init.md), Docker's spec and a read-only sandbox | now |
|---|---|---|---|
| a container and its first command, runc 1.1 | 107 to 115 | 95 to 110 | 103 to 106 |
| the same, crun 1.8 | refused that machine | 61, one run | 53 to 56 |
| a later command | 41 to 43 | 6.4 to 7.4 | 5.4 to 6.6 |
| the pause of such a lease, runc | 26 | 27 to 32 | 17 to 20 |
| a sandbox and its first command | 45 to 46 | 50 to 52 | 36 to 40 |
| a later `enter` | 16 to 17 | 15 to 16 | 12 |

## Each change

| change | by itself |
|---|---|
| the init starts commands, and not `runc exec` | a later command, 42 to 7 ms |
| crun, with the empty cgroup v2 of a hybrid machine covered for it | 97 to 61 ms |
| crun is given the seccomp filter that it compiled once for the host | 61 to 45 ms |
| the shim removes the cgroups, and runs no `runc delete` | a pause, 28 to 19 ms |
| `enter` spawns the small program, where it forked itself twice | every `enter`, 3 to 4 ms |
| slirp4netns waits for the first packet, and root's namespaces are held by a clone that shares memory | a sandbox, 8 to 10 ms. The two were not measured apart. A first connection waits 18 ms longer |
| a container starts with its mount | no less CPU, and about 7 ms more, since it is one more call and wakes more threads. A first command that comes after a pause takes 35 ms and not 117, as long as any other on the `s3` profile |

A runtime makes the mount points that an image lacks, so starting early could turn a mere resume into a write. It is done only if all of them are there, which also means that somebody has run a command in that history.

## What is left

From `perf record -a`, in ms:

| a container with runc | | a later command | | a first `enter` | |
|---|---|---|---|---|---|
| `runc run`, the parent | 25 | the command | 1.0 | loading and ending a program of 48 MB, with 69,000 relocations | 9 |
| compiling the filter for three architectures | 17 to 20 | the init and the supervisor | 1.0 | the layers' disk: a loop device, ext4 and its first directories | 7 |
| the rest of `runc init` | 17 | the shim | 0.9 | two forks of that program, namespaces and mounts | 15 |
| starting the shim and its view | 11 | the host, the server, its GET to the store, and the caller | 3 | the init, the joiner and the command | 3 |
| the kernel's threads, the mount and the first command | 25 | | | | |

The figures are rounded, and those of a container are apportioned from a profile that also had its teardown. With no runtime at all a container would still take over 30 ms there, so 25 needs a shim that is not this binary too.

## Tried or considered, and dropped

| | |
|---|---|
| `GOMAXPROCS=1` and `GOGC=off` for runc | 107 to 90 ms in one comparison, and 95 to 97 in the next. That is noise |
| crun's own cache of filters | Debian's build writes none |
| unmounting the hybrid cgroup for crun | it then left directories under the mount point, on the machine, and the pause got dearer |
| the init installs a ready-made filter under runc | would save about 20 ms, but it would have to start with `CAP_SYS_ADMIN`, from a path below a root that the last lease controlled. Not built |
| no x32 in the filter | about 7 ms, but a call that fails with `ENOSYS` under Docker would kill its program |
| making the namespaces ourselves | the only way near the goal with no crun. It means resolving mount points in a hostile root, and a device filter for cgroup v2, which is where runtimes have had their escapes. Not built |
| a binary that is not position-independent | would spare the relocations, and cost servers their address randomisation. Not measured |
| spare layer disks | they move the cost to idle time, and help only if there are as many as a storm needs. Not built |
