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

| | ext4, s | overlayfs | fresh fork | again | rounds |
|---|---|---|---|---|---|
| `git status` | 0.048 | 1.59 | **8.2** | 0.91 | 3 |
| `git checkout` | 0.30 | 1.24 | **3.5** | **4.4** | 3 |
| `grep -r` | 0.24 | 1.39 | **3.9** | **3.1** | 3 |
| Python imports | 0.57 | 0.95 | 1.20 | 1.26 | 3 |
| `tar x` | 0.42 | 1.41 | **9.6** | **11.6** | 3 |
| 100,000 small appends | 0.21 | 1.28 | **24** | **22** | 3 |
| pytest | 10.4 | 0.82 | 0.85 | 1.17 | 1 |
| `make` | 1.3 | 1.01 | 1.04 | 0.95 | 1 |
| `cargo build` | 11.2 | 0.92 | 1.26 | 1.05 | 1 |
| `pip install` | 6.2 | 1.02 | 2.4 | 2.0 | 1 |
| episode, 13 at once | 8.4 | 1.15 | **1.47** | | 1 |
| episode, 40 at once | 12.8 | 1.14 | **1.66** | | 1 |

That run's time limits cut off four rows. These are one round each, with seed 32, on a shared machine at a load average of 20 to 35:

| | ext4, s | overlayfs | fresh fork | again |
|---|---|---|---|---|
| `npm ci` | 4.4 | 1.20 | 1.36 | 1.00 |
| writing 1 GiB | 0.72 | 1.29 | **5.0** | **3.3** |
| reading 1 GiB | 0.17 | 1.58 | **19** | 1.58 |
| episode, alone | 7.6 | 1.04 | **1.47** | |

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
