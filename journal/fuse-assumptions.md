# What the mount assumes of the kernel

## Problem

The kernel's caches never expire, so any race that leaves one wrong does so for good. The code was read against `fs/fuse` of Linux 6.1, and against a recent upstream `file.c`. Each suspicion was then tried on a real mount.

`scripts/on-kernel` ran the mount tests on Debian's 6.1 and 6.12 for the first time. They showed the faults below as 7.3 did, and no others. Linux 5.15 and 6.18 have not been run.

## Faults

| We assumed | In fact | Seen | Fix |
|---|---|---|---|
| The kernel discards attributes that are older than a change | Only for writes, `setattr` and link counts. After other changes it just marks them old, and an answer on its way clears the mark. Python's importer and git's untracked cache trust a directory's `mtime`. | 53 of 2,000 racing changes of a directory, and 21 of 2,000 of a file | a notice, in `notices.rs` |
| A cached listing is dropped when its directory changes | Not while it is half filled. It is completed, and served to whoever began meanwhile. | 39 of 50 new names missing | the same notice drops its pages |
| A moved directory's listing is dropped | It kept its old `..`. | always | a notice |
| A seek, a quota and a cut allow for mapped pages | [stores-and-cuts.md](stores-and-cuts.md) | | |
| An inherited mount is either served or gone | One that could not be adopted stayed, with nobody to answer. One that someone had unmounted was adopted, and its bare directory was flushed. | by reading | both are ended |
| Any thread may take a signal | Tokio's handler writes to a descriptor, and the threads that visit mounts have a table of their own. Beside a program that kept calling `fsync`, the signal was lost. | 9 of 60 `SIGUSR2`, 2 of 40 `SIGTERM` | those threads block every signal |
| Freeing dead mounts holds nobody up | An upgrade waited for it, and it waits up to 10 s for other hosts' crawls. | by reading | it is hurried |

Three ways to send the notice, in the worker's CPU time for each of 20,000 new 4 KiB files. Host and program shared one core of a loaded machine, and each range is of nine runs.

| No notice | One for each change | One until another thread asks, or any lists |
|---|---|---|
| 33–37 µs | 37–43 µs | 30–37 µs (chosen) |

A shorter timeout for directories was not tried: it would only bound the fault, and cost a round trip for each directory of a walk.

The tests themselves had a fault. They stored to mapped files in the process that served the mount, and a store that races a write-back holds that process's memory lock. On 6.1 they hung.

## Found sound

| Subject | Why |
|---|---|
| Sizes of requests and answers | The largest write fits the buffer, and an entry of a listing fits the smallest one. A symlink's target and a list of xattrs are within the kernel's bounds. |
| Short reads | They mean the end of the file to the kernel, and we give them only there. |
| `FORGET` | Every entry but `.` and `..` counts, whether or not it fits the caller's buffer. A directory's lock keeps an unlink from coming between a lookup and its count. |
| Interrupts | An operation that is given up has changed nothing. |
| `O_APPEND`, `O_TRUNC`, `O_SYNC`, `O_DIRECT` | The kernel turns them into offsets, `SETATTR` and `FSYNC`, with no `open`. We decline asynchronous direct I/O. |
| `copy_file_range` | After `ENOSYS` the kernel copies through its cache, so it sees mapped pages. |
| File capabilities | The kernel removes them by itself, with `REMOVEXATTR`. |
| Retargeting | An entry's notice finds its directory by any alias, a listing that lacks a page is dropped, and the blank root is never cached. |
| Write-back beside writes, direct writes and truncation | Six processes raced them on four files, 25 rounds for each mix. The mount always equalled its fork, times included. So it did after racing changes of names. |

## Still weak

- Linux 6.1 takes the attributes in a listing as they are if it has evicted the inode since it asked. A write and an eviction would have to fit in one round trip.
- Where `syncfs` goes unheard, the kernel does not wait for page writes. A flush can then miss those held back by a truncation that has not reached us yet.
- A caller outside the host's process namespace cannot be looked at, so a handled signal gives it `EINTR` [after 30 s](flushes-that-miss-nothing.md#callers-that-the-host-cannot-see) of an outage.
- `fs.fuse.default_request_timeout` or `max_request_timeout`, if set, would abort a mount that waits out an outage.
