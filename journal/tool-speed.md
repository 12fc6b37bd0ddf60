# How fast coding tools run

## The problem

A session spends minutes in git, compilers and package managers, and each call that the kernel cannot answer from its caches is a round trip to the host. The goals are a mixed episode within 1.3× of ext4, and no single tool over 3×. Both are missed.

## How it is measured

`forklog bench tools --scale full` works on Django (two releases, for `git checkout`), Lua, ripgrep, and ESLint with webpack: 13,000 names and 122 MB. Every run's output and files are compared with ext4's.

- **Only forklog saves.** The other sides could have run `sync -f` after each step, but that flushes the whole disk, the stand-in's objects included, and would flatter forklog.
- **The episode's mix was fixed before its first timing.** It is three turns of search, read, edit, build, test, diff and commit. On ext4, building and testing were 19% of it, searching 47% and reading 24%. Much of the last two is CPU in `grep` and in starting processes, so the report gives each kind of step too.
- **There is no JuiceFS column,** since neither Debian nor conda-forge packages it. That goal is unmeasured.

## Results

Commit 2bae4fe, seed 31, the `s3` profile, on 32 otherwise idle virtual AMD EPYC cores. `TMPDIR` was ext4 on a loop device in memory. Ratios are over ext4.

The tables are in [performance.md](../docs/performance.md#coding-tools). At this commit the episode took 1.47× ext4, `tar x` 9.6× and small appends 24×, while pytest, `make` and `cargo build` were within 1.3×.

The first read of the large file comes from the store, against ext4's page cache. An earlier episode alone, at a load of 60, gave 1.12: load slows ext4's side too, and hides the fixed second that the syncs take.

An append takes 47 µs, which is about one round trip between cores. The kernel's write-back cache would hide it, but reorders writes between files and so breaks the promise that only a suffix is lost. `tar x` makes about five calls that change something for each name. Serving a busy program from its own core should cut both, and why it did not here was not profiled. Syncs are 1.2 s of the 3.9 s that an episode loses with 13 at once.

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
