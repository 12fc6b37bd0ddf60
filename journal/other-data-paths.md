# Other ways to a file's pages

## Problem

Each lease has its own FUSE mount, so each child makes its own inodes and pages, by a round trip for
each file. Overlayfs shares both. [An overlay over one shared mount](shared-pages.md) broke promises, so
before [tuning what we have](cost-of-a-request.md) we tried the other ways to avoid that work. **None is in
the product.**

The figures are from throwaway programs and patches to `3345043`, on a busy virtual machine with Linux 7.3.
Compare them only within a row. The code is under [`experiments/`](experiments/README.md).

## What FUSE must cost

`minifuse.c` is a daemon that only answers, with the features that forklog asks for. It shares a scheduling group with its
client, which [flatters its figures for io_uring](idle-hosts.md).

| | µs |
|---|---|
| a round trip: on one core; on a full host; polling from another core; waking an idle core | 8; 10; 21; 62 |
| an inode and its name | 8 to 10 |
| a page; more if the machine touches it for the first time | 2.7; 5.6 |

That puts a warm child of `storm` at 190 ms of CPU, where overlayfs takes 125, and a search of the Linux
tree at 4.5 CPU-s, twice overlayfs's.

## The designs

Sixteen siblings ran on 8 cores. The episode is on an image with a Python project of 7,000 files.

| | overlayfs | forklog | a local upper, at its best | passthrough |
|---|---|---|---|---|
| the episode's CPU over ext4's | 1.10 | 1.32 | 1.14 | 1.43 |
| its private MiB | 31 | 192 | 34 | 48 |
| `git grep` of Linux, first; second: CPU-s | 2.3; 1.5 | 6.5–8.8; 3.0 | 3.1–4.6; 2.5 | 5.7; 4.8 |
| `git status` of Linux: CPU-s | 2.5 | 0.7 | 1.7–2.2 | |
| `tar x`: CPU-s | 1.1–1.3 | 2.6–5.1 | 1.1–1.8 | 3.2–4.9 |

**A local upper** (`local-upper.c`) is overlayfs with its upper directory on a local disk. Seccomp reports
each `fsync`, and a save is cut while the lease's processes are frozen. None of 300 cuts was torn. But:

- A crash lost `O_DSYNC` writes, which no system call announces.
- A mapping made before a file's first write kept the old bytes.
- Copying up changed inode numbers and ctimes.
- Each `fsync` in a file of 1 GiB paused the lease for 170 to 700 ms, unless the disk was XFS.

It would be a second data path of about 4,000 lines, to save 14% of an episode.

**Passthrough** (`passthrough.patch`, mode `pt`) has the kernel read a clean file from one copy that the host's
leases share. It saves memory and loses time, since every `open` becomes a round trip of 17 µs, in a second
search too. It is also wrong beside a writer. `passthrough-trials.py` tries each answer that a daemon can give
to an open for writing while a reader has the file: the writer gets `EIO`, or the reader goes stale, or a
sibling's file is corrupted. Lending a file to one lease at a time is right, but then no library is shared.

**Direct I/O for searches** (the same patch, mode `dio`) keeps no pages of a file that a search tool opens. It needs
those opens too, and loses from the second search on.

**Pinning** (`pinned-callers.patch`) ties a mount's thread and its callers to one core during a burst of
requests. A search fell from 7.5 to 4.9 CPU-s, a lone `tar x` and appends became twice as fast, and a warm
storm gained nothing. But `nproc` then prints 1, and a process that starts meanwhile keeps one core for good.
One thread for `git grep` gets [most of that gain](cost-of-a-request.md) on a full host, with no such effect.

**Shared subtrees** bind a common copy of an unchanged directory into each lease. A program that has opened or
mapped a file there keeps the old bytes after the lease's first write to it. **One mount for the commands that
only read** is right only until the first edit. Neither left any code.

**Recycled mounts** (`recycled-mounts.patch`) keep a paused lease's mount, with the kernel's caches, for the
next lease of that base. A search took 2.7 CPU-s against 7.6 to 9.8, from the third storm on. It does nothing
for a cold host or one that is short of memory, and an inotify watch, a spliced page or a copy of the mount can
outlive a lease and see the next session's files.

## Decision

FUSE with a mount for each lease stays. The fastest of the others lose saved writes or show stale bytes, and
both faults are silent. A task that need not save changes to its image can already share the image's pages,
with [`exec --image`](../docs/commands.md#exec).
