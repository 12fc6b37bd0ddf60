# One thread for each mount, and no work ahead

This replaces the designs of [fuse-latency](fuse-latency.md) and [warm-kernel-caches](warm-kernel-caches.md).

## Problem

With [git's hook](git-hook.md), a child of a storm looks at a few thousand files, yet it cost 2.9
CPU-seconds. Its scattered reads were taken for a walk, so the host made a kernel inode for every
file. Spare mounts did the same between storms. Each request also went through a shared pool:
`epoll_wait`, two reads, a write and `epoll_ctl`, often on another thread than the last.

Unless a line says otherwise, figures are for the Linux 6.1 source on 8 cores of a quiet virtual
machine with Linux 7.3, where waking an idle core takes about 30 µs.

## Serving

| option | outcome |
|---|---|
| A pool behind `epoll` | What we had. A worker could stay with a mount only while cores were idle. |
| A thread for each busy mount, and `epoll` for idle ones | Not built. It needs two ways to serve and a rule for changing between them, to save a sleeping thread. |
| Several threads in `read` | Not built. The kernel wakes them in turn, and we need the order of the requests. |
| **One thread for each mount, asleep in `read`** | Two system calls a request. 1,000 idle mounts take 297 MiB and 0.001 cores. |

A prototype of it had broken upgrades, because nothing could get the thread out of `read`. A signal
alone races with the start of the call. Making the device non-blocking first removes the race, and
works with `SA_RESTART`, so the signal disturbs no other call. The two locks that kept requests in order
went with the pool.

| | the pool, and crawls | one thread |
|---|---|---|
| 32 children each read 1,200 scattered files: wall, s | 6.8–7.2 | 0.42–0.81 |
| the same: CPU-s a child | 1.55–1.65 | 0.10–0.19 |
| 16 children each run `git grep`: wall, s | 28 | 16.5–17.7, with a larger cache; 24 without |

We expected scheduling to matter, since a quarter of a child's time is in waking threads. It does not
on a full host. These are CPU-seconds for each of 27 children that read 1,500 files, in three runs on a
machine that other work kept busy:

| the thread is | ordinary | `SCHED_BATCH` | tied with its caller to one core | both |
|---|---|---|---|---|
| | 0.16–0.20 | 0.17 | 0.17–0.19 | 0.17–0.18 |

Yielding before `read` gained nothing either, nor did giving large reads to other threads. So following
the caller's core went, with its minder thread, until [idle hosts](idle-hosts.md) brought it back. A lone program paid:

| alone, s | ext4 | following | polling (kept) | sleeping |
|---|---|---|---|---|
| `tar x` of `include` and `Documentation` | 0.54 | 3.8–4.2 | 4.4–6.1 | 12.2 |
| 100,000 appends | 0.14 | 1.8–2.2 | 2.2–3.1 | 8.7 |

## What a child no longer pays for

| change | ms a child |
|---|---|
| A listing for git names files without making their inodes | `getdents` 59 to 13, and less to free afterwards |
| A node of the tree is searched by eight bytes of each key | 22 to 16 |

Any other program is likely to open what it lists, so only a caller named `git` gets such listings.

## What a walker loses

`find` and `rg` list for themselves, and lose only the spares. A program that knows every name pays a
round trip for each. For `git status` without the hook, in a fresh mount:

| | ext4 | a spare | a crawl | now |
|---|---|---|---|---|
| alone, s | 0.17 | about 0.1, in an earlier run | about 0.9, in an earlier run | 1.8–2.0 |
| 16 at once, s | | | 4.2 | 6.0–6.5 |

We tried to win that back without the crawl's faults (`experiments/list-ahead.patch`). While most
lookups are beside the last one, a self-call lists each directory that the walker reaches, and the
walker's lookups there wait for it. It lists nothing else, and scattered reads never start it.

| three runs | without | with |
|---|---|---|
| `git status` alone, s | 1.8–2.0 | 1.9–2.2 |
| 16 at once, s | 6.0–6.5 | 5.1–6.3 |
| 16 × `git grep`, s | 16.5–17.7 | 17.0–17.7 |

We had reckoned on 40%. A directory has 16 files on average, and waking a third thread for each costs
about what its listing saves. The old crawl won by tying two threads to one core and running through the
whole tree, which is also what made a false start so dear. The 250 lines were not kept. With no crawls,
the locks on `/dev/fuse` that rationed them went too.

## Searching the whole tree

Each of 16 children takes 8.1 to 8.7 CPU-seconds for `git grep`, where ext4 takes 1.9. The host's own
code is 0.8 of that, and its system calls 2.4. Most of the rest is the kernel giving the child 1.4 GiB of
pages and 78,000 inodes, which no plain FUSE mount can avoid. Reading every file ahead from another thread
cost as much as it saved.

The cache of decoded chunks now grows with the host's memory, so that it holds this tree. That took the
host's own time from 1.1–1.5 s a child to 0.8, and a lone search from 5.5 s to 3.3–3.8.

We did not need to drop pages behind a scan. Under a limit of 32 GiB, 40 children took 40 and 41 s, which
is the same rate as 16, and with a `git status` afterwards under 1% of the pages had to be read again.

A search makes the kernel doubt each file's access time, so a later `git status` without the hook takes
1.1 to 1.3 s, once. With the hook it looks at no file.

## Saves beside a storm

Making and removing mounts used the same 512 threads for blocking calls as a save's flush. A fork of 1,000
filled them, though the kernel makes mounts almost one at a time. Now 8 are made at once, and 32 removed.
