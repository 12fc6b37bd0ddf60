# The calls that leave no mark on an overlay's disk

## Problem

[A cut](overlay-cuts.md) finds changes by ctime, and the gate heard of sync calls by the disk's written sectors. A tester of 0.8 lost synced writes in three ways that move neither: an `fsync` of an inherited file, an asynchronous write whose program had been killed, and a direct read into a mapping. A mapping that keeps moving was known to be a fourth.

## Hearing the calls

The options that were not built were rejected from what we know of the kernel.

| where to listen | verdict |
|---|---|
| nowhere: hold every output while anything is unsaved | each command that edits a file would wait for a commit |
| ext4's tracepoints | overlayfs passes no `fsync` of a lower inode on |
| `fentry` on overlayfs | it needs BTF and a program under the GPL |
| a seccomp notification | exact, and free for other programs. But a signal can then make `fsync` fail with `EINTR`, which it never does on ext4 |
| an inherited perf counter | Linux drops it at the `exec` of a set-id program |
| the tracepoints of single calls | they skip 32-bit programs |
| the ordinary tracepoint `raw_syscalls/sys_enter` | built first, since it shows a call's arguments. It cost 57 ns a call, and [hid disks' failures](bugs/call-counter-hides-disk-failures.md) |
| **the raw tracepoint `sys_enter`** | chosen. Only a GPL program can read the arguments there |

A 32-bit `fsync` has the number of the 64-bit `getresuid`, which each shell calls. So that number counts only in a lease that has made the 32-bit call which sets up a thread, as the usual runtimes do. A 32-bit program with no runtime is heard only by the sectors that it writes.

The best of 300 rounds of 5,000 `getppid` calls took 85 ns each before a host had its first overlay, and 142 ns after, on Linux 7.3 with the ordinary tracepoint. The raw one was measured only on a busy machine that had other tracers, where it added 60 to 130 ns. Every process of the machine pays that.

| whose call it is | verdict |
|---|---|
| by PID namespace | the first plan. The helper matches only the exact namespace, and a command that is process 1 gets a new one at any time |
| by descent, from the tracepoint of `fork` | one skipped event would make a process deaf for good |
| **by the cgroup in version 2, or any of its ancestors** | chosen. A table has counts by the low bits of the id, so nothing is updated through `bpf`, during which the kernel skips the tracer of disks |

On a machine with both versions, crun is kept away from version 2, so the host makes that cgroup itself. A machine with no version 2 mounted is refused. Mounting it there was rejected, since a new mount resets the hierarchy's options for the whole machine.

The kernel skips a raw tracer only on a core that is already running that same one. It counts that, and each skip then counts as every kind of call.

## Asynchronous writes

The tester proposed to freeze while the loop device has writes in flight, or while a process has no mappings. Neither is exact: a request can still be in its caller's plug, and a program can unmap its ring. We found no call that waits for an inode's direct I/O and changes nothing. So one `io_submit` makes a lease freeze for each later cut.

## Pinned pages

| which files to read again | verdict |
|---|---|
| all that a frozen cut has read, while anything is mapped | one SQLite beside an install would have 50,000 files hashed in every freeze |
| those that are open for writing, by `F_SETLEASE` | it makes `touch` fail |
| those that are mapped, by a look in the freeze | the look can wait for a process that waits for the thaw |
| **those that a look before the freeze finds mapped, and those stamped since it began** | chosen. A mapping that the look has missed has to fault before it can be pinned |

A mapping shows a copied file under its origin's number, so the files are matched by their times of birth. If the look fails, every file that the cut has read stays in doubt.

A buffer can also be [unmapped while its read is under way](bugs/a-save-misses-a-read-into-an-unmapped-buffer.md).
