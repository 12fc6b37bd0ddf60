# How fast coding tools run

## The problem

A session spends minutes in git, compilers and package managers, and each call that the kernel cannot answer from its caches is a round trip to the host. The goals are a mixed episode within 1.3× of ext4, and no single tool over 3×. The first is just missed on a quiet host, and four tools miss the second.

## How it is measured

`forklog bench tools --scale full` works on Django (two releases, for `git checkout`), Lua, ripgrep, and ESLint with webpack: 13,000 names and 122 MB. Every run's output and files are compared with ext4's.

- **Only forklog saves.** The other sides could have run `sync -f` after each step, but that flushes the whole disk, the stand-in's objects included, and would flatter forklog.
- **The episode's mix was fixed before its first timing.** It is three turns of search, read, edit, build, test, diff and commit. On ext4, building and testing were 19% of it, searching 47% and reading 24%. Much of the last two is CPU in `grep` and in starting processes, so the report gives each kind of step too.
- **JuiceFS gets its fastest settings** short of the kernel's write-back cache, and they are less durable than ours: with `--writeback`, a closed file is only on the local disk. Its figures are from a third party's build of 1.4.2 on PyPI.

## Results

Commit 2bae4fe, seed 31, the `s3` profile, on 32 otherwise idle virtual AMD EPYC cores. `TMPDIR` was ext4 on a loop device in memory. Ratios are over ext4.

At this commit the episode took 1.47× ext4, `tar x` 9.6× and small appends 24×, while pytest, `make` and `cargo build` were within 1.3×.

The first read of the large file comes from the store, against ext4's page cache. An earlier episode alone, at a load of 60, gave 1.12: load slows ext4's side too, and hides the fixed second that the syncs take.

An append takes 47 µs, which is about one round trip between cores. The kernel's write-back cache would hide it, but reorders writes between files and so breaks the promise that only a suffix is lost. `tar x` makes about five calls that change something for each name. Serving a busy program from its own core should cut both, and why it did not here was not profiled. Syncs are 1.2 s of the 3.9 s that an episode loses with 13 at once.

## Fixing the worst ratio first

Four changes followed, each from counting the kernel's requests in one row:

| row | cause | change |
|---|---|---|
| appends, `tar x`, `git checkout`, `grep -r` | The worker polled on the core that its caller needed. | [It yields](fuse-latency.md#it-did-nothing-in-a-real-cluster). |
| `git status` | Any mount put spares off for a second. | [Only bursts do](warm-kernel-caches.md#spares). |
| the episode | Twelve saves took two round trips each. | [Nine take one](saving-rewrites.md). |
| reading 1 GiB | Each read waited for its own decoding. | [That runs ahead](read-ahead.md#decoding-ahead). |

Commit 4ac73bc against those four, alternately, three runs of three rounds each on 32 quiet cores with Linux 6.18. Each is the range of the runs' medians, in a fresh fork:

| over ext4 | before | after |
|---|---|---|
| `git status` | 7.7–8.1 | 1.4–2.3 |
| `git checkout` | 3.0–3.8 | 2.1–2.3 |
| `grep -r` | 3.7–3.8 | 2.6–2.7 |
| `tar x` | 7.6–11.4 | 4.8–5.3 |
| appends | 23–24 | 7.9–9.3 |
| writing 1 GiB | 5.2–5.3, and 1.1 once when ext4 was slow | 5.2–5.5 |
| reading 1 GiB | 7.5–9.5 | 3.9–4.5 |
| episode | 1.37–1.51 | 1.23–1.30 |

The gain is smaller on a busy host, and gone on a full one, where nobody follows. On a shared machine, 13 episodes at once went from 1.64 to 1.39–1.46, and 40 from 1.65 to 1.69–1.80. On 32 cores that their own host was short of, 40 took 2.2× where overlayfs took 1.6×. We did not profile the full host.

A later run of the episode alone gave 1.40, and of `grep -r` 4.5. It had contended cores, JuiceFS running beside it, and the fixes for [mapped pages](stores-and-cuts.md), and we did not separate those. Three runs at `aca5e1d` gave 1.30–1.34. Overlayfs takes 1.16–1.19 there with no saving at all, and our syncs are another 0.1, so little of what is left is the mount's.

A large write was profiled and left. Two of its copies are the kernel's, and the one that we could drop is 6% of its time. With the write-back cache it took as long, waiting for the store instead. [performance.md](figures-of-3345043.md#coding-tools) has the current tables.

## Many mounts

`forklog bench density --scale full`, on the same machine: 1,000 mounts of 4,000 files took 251 MiB and 71 threads in the daemon, 0.001 cores at rest, and 6.8 MiB each in the rest of the machine. A resume's median was 37 ms, against 31 ms beside 10 mounts, from 50 samples of a store whose PUTs vary from 30 to 88 ms. The base is small because a thousand Linux trees would need over 100 GB of kernel caches.

With `--mounts 3200` and 300 files, on a loaded machine, the daemon took 165 MiB, and the median went from 37 to 44 ms. No ceiling was reached.

The first try at 3,200 slowed to a crawl at 1,700, and a `tar x` in another cluster took 38 s. `perf` showed `find_inode` holding the kernel's one inode lock for 0.84 of a core: inodes 2 to 15 of every mount had ids that hash to one chain. Commit f44d08d shifts the ids.

## Fairness

`forklog bench fairness --scale full` times a neighbour beside four threads that never pause. Nothing stalls, but a writer lengthens the tail of its saves.

| beside | 20 small files, p50 | their `fsync`, p50 | p99 |
|---|---|---|---|
| nothing | 4.0 ms | 70 ms | 143 ms |
| a writer | 9.6 ms | 89 ms | 658 ms |
| a reader | 11.8 ms | 69 ms | 137 ms |
| a maker of files | 10.2 ms | 69 ms | 121 ms |

## What the checks found

`scripts/same-as-local` found no difference from ext4 in its 11 cases. The benchmark's comparison first failed on its own mistake: the ext4 copy is used again, and had kept a `__pycache__` from an earlier row.
