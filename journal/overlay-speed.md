# An overlay's time to ready, and its cases

## Problem

A child on [an overlay](overlay-cuts.md) was ready later than one on FUSE, though p99 fork-to-ready matters most. At 1,080 containers to a machine its `spawn` took [12.4 s against 4.5](full-size-step.md). Four cases of `bench rollout` had never finished, so nobody knew whether the overlay could be the default.

## Ready

[`first_storm.py`](experiments/first_storm.py) forks one parent of the `python` task 27 ways, on a host that is pinned to 8 cores of an idle AMD EPYC, with crun and the `s3` profile. Each child runs `git status` with `--sync`. The build is `0a05fc37` with the first two changes below, [spare disks](experiments/spare-disks.patch) and [a switch for each](experiments/ready-switches.patch). It has none of the later work on a container's start. The sides ran in turn, in three rounds.

| the slowest child is ready after | seconds | CPU-ms a child |
|---|---|---|
| overlayfs, with no container and no save | 0.54–0.65 | 149–181 |
| … when its children go straight on with their episodes | 0.67–0.94 | |
| before: `0a05fc37` | 0.43–0.50 | 80–85 |
| with every change switched off | 0.46–0.49 | 82–92 |
| only **git's lock refused** | 0.36, 0.44, 0.44 | 74–89 |
| only loop devices claimed side by side | 0.44, 0.48, 0.53 | 75–89 |
| only spare disks | 0.43–0.58 | 73–94 |
| all three | 0.33–0.45 | 68–94 |
| … when the children go straight on with their episodes | 0.36–0.49 | |
| FUSE | 0.31–0.43 | 71–90 |
| the overlay, with `true` for a command | 0.22–0.23 | 43–51 |

### Refusing git its lock

`git status` makes and removes `.git/index.lock`. That copied two directories up, each with an `fsync`, moved the time of `.git`, and so cost a cut and a commit before the answer. FUSE refuses the lock when the hook has found nothing to refresh. We had believed that an overlay cannot, since the host never hears of a `create`.

| option | verdict |
|---|---|
| `GIT_OPTIONAL_LOCKS=0` in the container | Programs see it, and `status` would never refresh the index, on which `diff-files` relies. |
| Save nothing if only a directory's time has moved | A fork would show another time than its parent, and the cut and the copy-ups would remain. |
| The lower shows a lock to that one git | The overlay keeps what it has found, so the next git gets `ESTALE`. |
| **The lower fails that git's lookup** | Chosen. Overlayfs looks a name up below before it makes it, in the caller's thread, and caches no error. |

The lower knows the git by its process id and start time, so a reused id cannot lose a lock that it needs. The lock is refused only while the upper has nothing of the work tree. A tracked file with several names is always in doubt, so such a repository still pays the save.

### Loop devices

`LOOP_CTL_GET_FREE` offers everyone the same device. The losers wait until the winner has configured it, and that includes an `fsync` of its file. So a machine set up one disk at a time, which fits the 11 ms for each container in the slow `spawn`. A loser now picks one of the next 32 free devices at random.

[`loop-claims.c`](experiments/loop-claims.c), 96 disks from 32 processes, three runs on a busy machine:

| | ms | tries |
|---|---|---|
| the first free device | 271–288 | 1,579–1,877 |
| **a random one after a loss** | 54–69 | 202–220 |

With 27 children on one host it gains nothing, and the run at 1,080 has not been repeated. Picking at random from the first try gained nothing more. An exclusive `open` would fail at once instead of waiting, but could make another program's `mount` fail.

### Spare disks gained nothing

We expected most from keeping a ready disk for each lease that had ended. But 27 disks are made within the 50 ms that `spawn` takes anyway, and a spare only moves their CPU time elsewhere. The patch was not kept.

### Ext4's bitmaps

A profile showed 3.1 ms for each child in `mkdir`. Ext4 puts each top directory in another flexible group, and then builds the bitmaps of all its 64 groups. With `mb_prefetch` at 1, the nine first directories of a disk take 0.6 to 0.7 ms of CPU against 3.0 to 3.2, in two runs each. Reserving 2 GiB takes 1.1 ms against 0.8 to 1.5.

### What is left

**The goal of half of overlayfs's time is at the edge.** It is met in some runs where the rival's children go on to search meanwhile, as in `bench rollout`, and missed where they stop at ready. The roofline is the `spawn`, 0.05 s, and then the children's CPU time over 8 cores, 0.24 s. So only less CPU helps. By `perf`, before the change to ext4:

| program | CPU-ms a child | of which |
|---|---|---|
| git, with its hook's `sh` and `cat` | 22.7 | 11.6 in listings |
| crun and the init | 14.3 | |
| the host, the server and the store | 11.5 | 1.2 in `mkdir`, and 0.5 to start threads |
| the shim | 7.5 | 1.9 in `mkdir`, and 0.7 to mount |

Git lists each directory that has a `__pycache__`. Those are in the delta and in the base, and with `xino=on` a listing of a merged directory looks up every name in it. Showing them whole from the delta would make one directory of the base appear in two places, which FUSE does not allow.

## The episode

The search seemed to take twice overlayfs's time. It does not: each overlay must make an inode for each of the 6,700 files, which the rival does in `git status`, and we in `git grep`. One profile of each side:

| CPU-ms a child | forklog | overlayfs |
|---|---|---|
| Python | 962 | 880 |
| git | 237 | 336 |
| all the rest, with the container, the saves, the server and the store | 52 | 11 |
| in all | 1,251 | 1,227 |

So the episode costs what the rival's does, and the cores are the limit. We have not found why Python's own time was 9% longer in that run. The one large item of ours is `index=on`, whose lookup for each file takes 27 ms in all. Hard links need it.

In the storms above, the median episode took 1.05 to 1.25 times the rival's, and 1.3 to 1.5 times with the bytes only in the store. None of these changes moved that. We suspect that cgroups share the cores so evenly that our median child ends near the last, while the rival's threads do not.

## The cases

`install` and `database` needed these repairs: npm's packages as one tarball, a package that dpkg missed, a socket directory for PostgreSQL, owners, modes and whiteouts in the rival's archives, and only one winner, since two truly conflict.

```sh
taskset -c 0-7 forklog bench rollout --scale full --hosts 2 --tasks DIR --python python3 \
    --runtime crun --case warm,first,shell --sessions overlay,fuse
```

**Each figure is from one run** of `7c8bfc7e`. The servers, the store and the trainer share the 8 cores. Times are in seconds, with the rival's in brackets. Every output and saved state was right.

| case | children | file system | ready, p99 | the episode, p50 | over the rival | MB a child |
|---|---|---|---|---|---|---|
| on an idle machine: | | | | | | |
| `cold` | 32 | overlay | 0.90 (1.35) | 6.08 (5.77) | 1.05 | 53 |
| `warm` | 32 | overlay | 0.64 (1.41) | 6.43 (6.10) | 1.06 | 24 |
| | | FUSE | 0.54 (1.17) | 9.49 (5.75) | 1.65 | 131 |
| `first` | 32 | overlay | 0.57 (1.25) | 6.49 (5.38) | 1.21 | 26 |
| | | FUSE | 0.60 (1.36) | 8.76 (5.42) | 1.62 | 136 |
| `shell` | 32 | overlay | 0.72 (1.28) | 6.69 (6.00) | 1.11 | 28 |
| | | FUSE | 0.77 (1.16) | 9.58 (6.09) | 1.57 | 137 |
| on one that waited for its cores: | | | | | | |
| `warm`, twice | 32 | overlay | 1.33 (2.10), 1.15 (2.09) | 10.7 (9.4), 10.8 (10.9) | 1.13, 0.99 | 36, 33 |
| `searched` | 16 | overlay | 0.44 (6.25) | 12.8 (19.6) | 0.65 | 120 |
| | | FUSE | 0.54 (5.51) | 27.6 (17.8) | 1.55 | 1,640 |
| on a busy machine: | | | | | | |
| `database`, with a file of 100 MB | 16 | overlay | 0.48 (1.53) | **4.82** (2.27) | **2.12** | |
| | | FUSE | 0.40 (1.31) | 2.36 (2.27) | 1.04 | |
| `install`, with all disks in memory | 16 | overlay | 0.41 (2.26) | 30.2 (30.4) | 0.99 | |
| … its cold rollout | 16 | overlay | 0.69 (1.81) | 35.6 (31.0) | 1.15 | |
| | | FUSE | 0.29 (5.24) | 45.8 (37.2) | 1.23 | |

Four clusters side by side on one machine, for `install`, `dense` and `database` at its full size, starved it and gave no figure.

**`dense` still has no figure.** In a second attempt, at a load of up to 450, 208 children on overlays played their episodes. The checks then forked them all at once, each to walk a whole image, and a command ended as `interrupted` since its container "did not start in time". A warm `install` on FUSE that ran beside it ended in the same way. We suspect the kernel's locks, and have not shown that. The checks now run 27 at a time on each machine, and `dense` has not been run since.

- **`database` is slower on the overlay than on FUSE.** Its test makes about a thousand sync calls, and took 2.3 s against 0.45. On FUSE each is a round trip. On the overlay each waits for direct writes to the host's disk, and the first write copies the whole file. The rival is mounted `volatile`, and skips the calls. So could we, if the gate had another way to hear of them, such as a seccomp notice for the first call after each cut. That would also make copy-ups free of writes. It has not been built.
- **`install` flatters the overlay,** since its disks were in memory. Unpacking 10,000 files and saving them took 4.0 s against the rival's 0.7, and the installers hide that. Nothing measures yet how long a writer stands still.
- **A cold `searched` has a long tail.** The slowest child searched for 33 s, against the rival's 12, probably on the host that lacked the tree. The fill stops at 256 MiB, and one thread serves the rest.

## Not done

- A cut beside a busy writer reads the upper twice, and the second time with writers stopped. It could keep the data of the files whose ctimes have not moved since the first reading.
- A small edit of a large file still hashes all of it.
- The lower is not filled with the files that the parent has read.
