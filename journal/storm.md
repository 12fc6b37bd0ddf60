# Measuring the storm

The headline is the time from a parent's sync until each of 112 children has run `git status` on
the Linux tree and read 20 MB, beside overlayfs with `tar | zstd`. This entry is about how that is
measured and what each measurement changed. [performance.md](../docs/performance.md) has the
current figures.

## Making the baseline strong

A single `tar | zstd` stream would have made any lazy file system look good. So the baseline packs,
moves and unpacks up to 64 parts at once, in process; unpacks each layer once for each host; skips
the tar library's checks on each path; mounts with `volatile`; forks with one PUT that no host has
to read back; and runs git with `core.checkStat=minimal`, so that it rehashes nothing. Both sides
use those git settings.

## Mistakes in the benchmark itself

| mistake | how it showed | whom it helped |
|---|---|---|
| In back-to-back storms, the second storm's last megabyte was written before the first. | Our sync took 4 ms: the background had saved it. | us |
| Debian's `.gitignore` for Linux ends in `/*`, so git never looked for new files. | The expected `git status` did not match. | both, us more |
| The tar library tidies a link target such as `.././x`. | The baseline's `git status` showed an edit. | nobody; it failed the check |
| Across machines, all seven parents were on one host. | The baseline's sync took 2 s on that one slow link, and 1 s on two. | us |

Checking every answer found the middle two. Only reading the split by stage found the others.

## The gap between storms

Spare mounts are made between storms, so the gap decides the warm case. It began at 10 s, an
arbitrary choice, at which hosts had not finished their spares. It is now 30 s, the life of the
shortest session that forklog is sized for. That change favours us, so `back-to-back` always runs
too, with no gap at all, and the CPU spent between storms is printed beside each result.

## What moved the figure

p99 in seconds on separate 8-core machines, one run each, with all parents on one host:

| build | change | cold | warm | back to back |
|---|---|---|---|---|
| overlayfs | | 19.6 | 7.0 | 8.3 |
| first measured | crawls and spares, 10 s gap | 10.6 | 3.4 | 12.9 |
| `0c13838` | 8 crawls at once, one diff for all siblings, 30 s gap | 9.0 | 4.4 | 9.2 |

The warm figure got worse because p99 is decided by the one host that runs out of spares. With a
wider margin of them, and parents on two hosts, three runs at `66c52ea` gave 7.5–9.6 s cold,
2.6–3.4 s warm and 5.7–7.7 s back to back, against 20.5–26.6, 5.9–7.6 and 7.2–9.1 for overlayfs.
[warm-kernel-caches.md](warm-kernel-caches.md) has the designs.

Three runs had put the cold speed-up at a steady 2.7× to 3.1×, and we took it as settled. In a fifth,
forklog was as before, but the baseline took 9.7 s instead of 20 to 33, which is 1.28×. Much of our
cold lead is therefore in how badly some of these machines fetch and unpack 1.6 GB, and not a constant.

| speed-up, median and range | cold | warm | back to back |
|---|---|---|---|
| five runs at `66c52ea` and `93a0303` | 2.74, 1.28–3.06 | 1.96, 1.72–2.54 | 1.26, 0.99–1.40 |
| three at `7e09a08` | 3.72, 2.29–4.27 | 2.54, 2.17–2.72 | 1.58, 1.40–1.81 |
| three at `2dfe43f`, on other machines | 4.30, 4.28–4.56 | 3.24, 3.23–3.40 | |

Little of that rise is ours. On the machines of the second row, the older `4ac73bc` had a p99 of 8.6 s
cold and 2.9 s warm, against 7.2 and 2.8 s. In the third row our own times were 8.4 and 2.4 s, and the
baseline was slower. So the second row is the headline. With `find` for `git status`, the first row's
runs gave 2.13×.

## What limits it

We expected the store's latency to matter, and planned to overlap the commits of sync, fork and
resume. They are about a tenth of a warm storm. The rest is CPU on the children's hosts.

- **Warm.** In a profile of one host, `git status` itself was 55% of all cores, and would be about
  the same on ext4. With 30 children on 8 cores that is over a second that no file system can save.
- **Cold.** The kernel must make an inode and a name for each of 84,000 entries in each mount. The
  crawl's thread was 28% of all cores, nearly all in the kernel, and our answers to it 13%.
  Overlayfs pays a like cost, so our lead is in not moving and unpacking the base first. That is
  why 5× is out of reach, and why back to back we only about match it.

Two designs would avoid those inodes, and neither was built. One superblock for all the sessions of
a base could share them, but a write names only an inode, so it could not be told which session it
belongs to. Handing a used mount to the next session needs proof that no process still reaches it,
and a bind mount of a subdirectory in another namespace cannot be seen.

## One machine is a different benchmark

With six hosts on one kernel, 112 mounts fight for the kernel's one inode lock. Overlayfs then
takes a minute, warm or cold, at 16 CPU-seconds a child where a machine of its own takes 1.1. Our
12× to 13× there in the warm case says more about that lock than about either design.

Our crawls take turns at that lock, but one that had waited 10 s used to go ahead regardless, in
case a frozen host had the turns. A cold storm on one kernel queues for longer than that, and we
watched the crawls that were running grow from 6 to 54. A host now jumps the queue only if it has had
no turn at all for 10 s. On one 8-core machine that took the cold p99 from 34.2, 36.5 and 49.8 s
to 31.9, 29.1 and 34.9 s. On 32 cores, where the pile-up was worst, it was 33–40 s before, and is
about 20 s with that and the changes since.

## Sixteen machines

Everything above is from before the hook that checks the index. The benchmark was then rebuilt, and
run at its full size: 27 parents and 432 children on 16 machines of 8 cores.

| what was wrong with the benchmark | whom it helped |
|---|---|
| Parents ran on every host, so the cold baseline had unpacked its base before the clock started. Cold parents now run on a quarter of the hosts. | the baseline, and our ratio to the floor |
| Children read their files from outside the sandbox. They now run `cksum` inside it. | us |
| The baseline was placed perfectly evenly. It now copies the cluster's placement, child by child. | the baseline |
| Parents ran `git status` twice. | both |

An EROFS image (lz4) lost to `tar | zstd` when cold, 41.5 s against 32.4, because it is 40% larger and
the one store is the limit. That store also makes the warm baseline slow, so the benchmark reports
overlayfs with nothing to fetch beside it.

| warm p99, s | floor 1.5 s | CPU-s a child |
|---|---|---|
| `41cd7a3`, by its own benchmark | 8.3 | 1.34, and 1.19 ahead |
| `06c1d01` | 4.2 | 1.21, and 1.52 ahead |
| the new hook, one thread for each mount, and the sandbox | 2.7–3.1 | 0.63 |
| [siblings in eights](placement.md#how-many-siblings-to-a-host) | 2.3–2.6 | 0.48 |

**What is left when warm.** Sync and fork take 0.25 s, and after that every core is busy to the end.
In milliseconds of CPU a child: the mount's thread 133, git 119, `cksum` 100, the host's other
threads 57, and `enter` with its sandbox 40. Git is about what it is on overlayfs. The gap to the floor
is `cksum`'s 900 small files, which cost 230 ms here and 15 on ext4: several round trips for each,
and pages of the mount's own, each about 6 µs to touch first on these machines. The fullest host has 32
children where the floor has 27.

**What is left when cold.** Each host fetches the whole base, 450 MB, while the children wait for the
index and the tree. In a profile git did not start for 1.2 s. Two guesses at a cure, one run each
against 3.7 to 4.7 s, were not kept:

| | cold p99, s |
|---|---|
| 24 guessed blocks in flight, in place of 96 | 4.4: `git status` gained what reading lost |
| guess only the half of the base that is nearest its root | 3.8, within the noise |

## Wide

The first run on 240 machines gave four of them 224 children. Those four had more memory, so they
stated a larger capacity, and placement did as it was told. Capacity follows memory and ignores cores.

The second ended well, but in warm storms the store served all 1,400 MB that the parents had written,
where on 16 machines it served 3% of theirs. A parent that changes 200 files still has its base's
root, with the changes in its tail. The hint that names the writer was filed under the root's family,
and so was never given. No small test had a session with packs of its own and no root of its own.

| 240 hosts | cold p99 | warm p99 | store served, warm | last child after the outage |
|---|---|---|---|---|
| before | 16.7 s | 14.4 and 19.6 s | 1,384 and 1,448 MB | 11.8 s |
| with the hint | 14.8 s | 11.3 and 12.5 s | under 1 MB | 11.9 s |

We expected the hint to cure the faulted storm too, and it did not. There the slowest syncs return
9 s after the store does. That fits a parent on a killed host: its sync is refused only when its lease
has lapsed, the new leader starts that term afresh, and only then does the benchmark take it over. A
scheduler that knew of the death would not wait. In the second run the outage came before any child had
reached a killed host, so only parents were taken over; in the first, 32 children were.
