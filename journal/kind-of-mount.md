# The kind of mount

## Problem

A host holds thousands of mounts, most of them idle. What survives a crash must be a prefix of what happened, across files. A blocked program must be killable, and the daemon must be replaceable under running programs.

## Choice: one write-through FUSE mount for each lease

The write-back cache reorders writes between files, and an overlay with a local upper directory hides `fsync`. Both break a promise, so neither was built. Only the mount changes its workspace, so names, missing names, attributes, listings, links and pages are cached for ever. There are no `open`, `flush` or `release` messages. The price is a count of the kernel's references to each inode (about 4 bytes each), to know when an unlinked file can go.

## Our own codec, not `fuser`

`fuser` 0.23 has interrupts, `syncfs`, notices and an async adapter. Its source rules it out all the same:

| Need | `fuser` 0.23 |
|---|---|
| Threads shared by all mounts | `Session::run` spawns its own threads, at least one a mount. Nothing public serves one request from a descriptor. |
| Small buffers | `read_buf.rs` gives each thread a constant 16 MiB. |
| Hand-over | `Session::from_fd` starts with the handshake, which the kernel sends only once. |
| Holding a request, or serving from a chosen core | needs control of the loop |

The part of the protocol that we use is `abi.rs` and `device.rs`, about 350 lines on `zerocopy` and `rustix`. It was checked against `fs/fuse` of Linux 6.1, and some of its structures against the type information of a running 7.3 kernel. [fuse-assumptions.md](fuse-assumptions.md) has a later review, and the kernels that have been run.

A worker polls each operation once where it read it. Only one that has to wait moves to Tokio.

## A daemon that calls into its own mounts

Flushing and crawling make system calls on our own mounts. Once a request has been read, `request_wait_answer` waits for the answer whatever signal comes, until the device closes. A killed daemon with such a thread would never close it, and every program in its mounts would hang. Those threads ("visitors") therefore have a descriptor table of their own. This came from reading the kernel, not from a failure. A host killed 25 times at random moments of walks, saves and pauses died cleanly each time.

## Flushing `mmap` pages

| Option | Verdict |
|---|---|
| Invalidate inodes, which writes their dirty pages | With no `open` we cannot know which are mapped. It would drop every clean page, and block a thread that holds the device. |
| `syncfs` on our own mount | Chosen. It visits only dirty inodes and keeps the pages. |

`syncfs` on FUSE may only queue the writes, and recent kernels do not wait for them. So a `statfs` follows: the queue is in order, and once that is answered the writes have all been read. Then we wait for those that are unanswered, and go round again if there were any.

An error from that `syncfs` first failed the save, which ends the lease. One page over quota would have lost every other unsaved write. Leaving it for `msync` to report was wrong too: [stores-and-cuts.md](stores-and-cuts.md).

## Signals

The kernel sends an interrupt for any signal, and only for the first. Answering `EINTR` would break programs that never see it from a disk. So after an interrupt we watch `/proc/<thread>/status`, and give up only when the caller is dying.

## The bare directory

A mount is made under a hidden name and published by renaming its parent, and hidden again before it goes. A lease's path is thus never a bare directory by our doing. For unmounts by others the directory is read-only, and immutable too, since modes do not stop root.

## Bugs found

| Bug | Found by |
|---|---|
| `syncfs` saved nothing ([syncfs.md](syncfs.md)) | the history checker |
| In an ended mount, `open`, `mmap` and `close` all succeeded from the kernel's caches. An ending mount now drops all its names. | the history checker |
| A host killed while it unmounted could never die. Its `umount2` became the last reference, and for `fuseblk` that waits for the daemon to answer `DESTROY`. Unmounts now abort the mount first. | the history checker, once in 105 kills |
| A child between `fork` and `exec` held a copy of the device, so closing ours did not abort the mount, and the child's own `close` waited for ever. Root now forces the unmount, and new files need no flush. | the mount tests, which hung |
