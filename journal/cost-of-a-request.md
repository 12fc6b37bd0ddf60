# What a child's requests cost

## Problem

A child's time goes to its host's CPU. A rollout's episode took twice as long as on overlayfs, and its
worst step was the search: a `git grep` of 6,000 files in a new mount. [Other data paths](other-data-paths.md)
break promises, so what was left was to make fewer requests, and cheaper ones.

Figures are from one virtual machine with 8 cores and Linux 7.3. Waking a thread is dear there, and equal
runs differ by 5 to 10%. A *step* was timed by running it in 16 or 24 new forks at once, and dividing
the whole machine's CPU among them. The projects are those of `scripts/rollout-tasks`, and Linux 6.1.

## The requests

We counted them by opcode, for one child.

| step | lookups | reads | listings | attributes | others |
|---|---|---|---|---|---|
| Django: `git status` | 155 | 119 | 133 | 11 | |
| the search | 12,685 | 6,128 | | 9 | |
| loading libraries | 811 | 798 | 73 | 306 | 480 `ioctl` |
| tests | 368 | 183 | 33 | 619 | 661 `ioctl`, 130 changes |
| Go: the search | 9,891 | 6,796 | | 7 | |
| tests | 196 | 1,204 | 42 | 1,309 | 280 changes |
| Node: tests | 1,954 | 248 | 6 | 1,980 | |
| Linux: `cksum` of 1,200 files | 1,656 | 1,210 | | | |
| `tar x` of 6,213 names | 6,213 | | | 526 | 6,213 made, 12,056 writes, 18,633 changes of attributes, 11,825 reads of `security.capability` |

We had hoped to find some that could go. There is no `OPEN`, `FLUSH` or access list among them, and the
kernel decides on each of the rest:

| request | why it stays |
|---|---|
| A lookup that a sibling has made | Names are cached for each mount, and no notice can add one. Only a listing can. Django has two files to a directory, so listing takes more requests than it saves, and [where it has more, that lost too](one-thread-for-each-mount.md#what-a-walker-loses). Git also asks for `.gitattributes` in every directory. |
| The read after a lookup | `FUSE_NOTIFY_STORE` needs the inode, which the caller makes only after our answer. It can also overwrite a page that a program has just written. So a sibling's working set cannot be pushed without looking each file up first, which is the same work on another thread. We did not build it. |
| Attributes | The kernel doubts a file's access time after each read, and asks once for its birth time. |
| `ioctl` | Python asks whether each file is a terminal. No answer stops the kernel from passing that on. |
| The ten of `tar x` | Four are `tar`'s own changes, and two its writes of 10 KiB. The kernel looks a name up before it creates it, and reads capabilities before a write and before a `chown`. Refusing that would turn off all extended attributes. |

## What we changed

Each row is by itself, in ms of CPU, as the range of two or three runs.

| change | measured on | without | with |
|---|---|---|---|
| **One thread for `git grep` when no core is idle** | a search of Django; overlayfs takes 208–218 | 750–820 | 539–586 |
| | a child of `bench rollout`; overlayfs takes 1,880–2,330 | 4,080–4,530 | 3,390–3,510 |
| Fewer cache misses in the tree | the mount's thread, in a `git status` of Linux that lists 650 directories | 85–91 | 74–78 |
| | the same, in `cksum` | 76–90 | 68–79 |
| | the same, in the search of Django | 245–267 | 245–276 |
| No preload threads in `git status` | a first `git status` of Linux, after 40 edits | 188–205 | 192–198 |
| Siblings share the hook's whole answer | the same | 192–198 | 181–190 |
| Remembering that a lister is git | the same | 181–190 | 183–206 |
| A new index uses an earlier one's findings | a lone `git add` in Django; overlayfs takes 17–18 | 67–71 | 52–59 |
| One flush for a git that gets no hook, where it had five | a lone `git rev-parse`; overlayfs takes 3.0 | 6.3–6.9 | 5.4–5.7 |

Only the first and the last two changes stand clear of the noise. A prototype had found 3 to 7 ms for each of
the others, which is too little for this machine to confirm.

**The search.** A third of its profile was in waking and switching, and a tenth in our own code. Git's
threads hand each file to one another, and each then waits for the mount. On a full host that buys
nothing. The mount already makes up git's settings for each caller, so a `git grep` that starts while
the machine has as many runnable threads as cores gets `grep.threads=1`. No other command sees the
setting, and the repository's own outranks it. We feared that one thread would wait longer for the store
on a cold host. The cold episode fell too, from 19.2 to 14.7 s at p50, though the slowest search stayed at 11.5 s.

**The tree.** A branch keeps a weak link to each child that it has checked, so a descent no longer
searches the host's cache at each level. A node is searched by counting in two short runs of memory.
The edits over a map keep each key's first 16 bytes in place. We expected more of this: the profile of the
mount's thread is flat, and looks like the cost of running cold after every switch.

**A new index.** We suspected the two processes that drop a mended index's pages, and the reading of the
caller's mount table. Neither was among the top 30 symbols of a profile. The time went to comparing every directory again for
each new index, although `git add` changes one. A mount now keeps using the findings for its earlier
index, in each directory where the two have the same entries.

## What gained nothing

| idea | without | with |
|---|---|---|
| The mount's thread follows its caller's core on a full host: the search of Django | 558–625 | 553–568 |
| It runs as `SCHED_BATCH` | 558–625 | 527–575, which is within the noise, and it would wait behind every busy program |
| Both | 558–625 | 573–586 |
| Read-ahead of 64 KiB; of 32 KiB, for the sake of mapped libraries: Go's tests | 2,214–2,248 | 2,170–2,215; 2,397–2,398. They saved 1 and 4 of 60 MB |
| Huge pages for the host's heap: the search of the Go project | 839–891 | 857–918 |

**A hook with no shell** was not built. `sh` and `cat` take 4 ms together, which is 1% of a storm's child. Git would
have to run a file of the mount, which means a program for each architecture, and an identity for each
question that the shell's process id now gives for nothing.

## What is left

Each figure is over overlayfs's on the same machine, with two hosts on its 8 cores.

| | before | now | goal | FUSE's limit |
|---|---|---|---|---|
| `rollout`, Go and Python, 32 children: the episode at p50 | 1.85–2.15 | 1.42–1.53, and 1.73–1.96 with another seed | 1.25 | |
| the same at p99 | 1.97–2.23 | 1.63–1.65, and 1.74–1.77 | 1.25 | |
| the same, CPU | 1.95–2.17 | 1.58–1.59, and 1.68–1.73 | | about 1.4 |
| `storm`, `searched`, 16 children: p99 | not measured | 2.2, 2.3 and 2.5 | 2.3 | 2 |
| `storm`, warm, 32 children: CPU, in s against 0.20–0.21 | 0.42–0.54 | 0.46–0.53, or 2.2–2.5× | 1.65 | 1.5 |
| the same: p99 over the floor | 1.05–1.39 | 1.2–1.5 | 1 | |

The rollout's "before" is the first seed with only the search's threads put back.

**A rollout's child** makes about 22,000 requests, 10,000 inodes and 62,000 pages. At
[FUSE's own prices](other-data-paths.md#what-fuse-must-cost) that is 0.66 CPU-s, and with its container about 1.4×
overlayfs's 2. We spend 1.25 to 1.5 s more than overlayfs. So no tuning of requests reaches 1.25× on a full
host: that needs shared pages. The largest single symbol is the kernel's clearing of new pages for git, at 0.19 s a child.

**The warm storm did not move.** In a profile of one, a child took 450 ms: `cksum` and git 200, the mount's
thread 73 in the kernel and 74 outside it, and other threads and the sandbox the rest. This machine runs the storm at 1.6
times the cost of the one on which the limits were derived, so the 74 compare with a limit of about 20. Searching nodes
is 12 of them and decoding chunks 11, and no other function has more than 3.
