# Release 0.8's rollout, with a machine for each host

## The questions, before any machine was borrowed

1. With one host on each of 16 machines of 8 cores, and TLS, what are p99 fork-to-ready and the episode of 432 children? We want them cold, warm and on an image
   that no host has mounted, on FUSE and on an overlay, beside a warm overlayfs on the same machines, and with a host and a server killed.
2. Is an overlay slower than FUSE when children install packages, when their agents wait between steps, or when 200 share a host? [One of the conditions](overlay-conditions.md) for making it the default is that no case is.

One machine cannot answer the first. [Its runs](cost-of-0.8.md) have 32 children, whose p99 is their worst, and their hosts share a kernel and a page cache with each other, the servers and the store.
They have no TLS, and a cold host fetches over loopback. The last figures from separate machines are [release 0.4's](figures-on-separate-machines.md).
The question names 16 machines for hosts. The store, the trainer and three servers take five more.

The second needs a kernel and a disk for each host, since [side by side they starved one machine](overlay-speed.md#the-cases), and `dense` has never reached its end.
Two hosts are the fewest that the benchmark takes, so it gets clusters of three machines, of which one has the store, the server and the trainer.

## What ran

[`scripts/rollout-machines`](../scripts/rollout-machines) lays out the cluster, and runs this on the trainer's machine. The code is `23e172b5`, as a release build.

```sh
scripts/rollout-tasks DIR python go node
forklog bench rollout --scale full --tasks DIR --python python3 --store URL --workers URL,… --seed SEED \
    --sessions overlay,fuse --case warm,first,host-killed,server-lost
```

| | |
|---|---|
| machines | virtual, with 8 cores of an AMD EPYC, 32 GiB, Linux 7.3 and cgroup v1. The servers' have 4 cores. Links go through tunnels that cost CPU |
| the cluster | 16 hosts with crun 1.8 and default settings, three servers, and one stand-in in memory with the `s3` profile |
| the load | one Python trainer, 27 parents and 432 sealed children, in images of Django, a Go tree and a Node project, of 0.7 to 1.1 GB |
| the rival | the same commands on the same hosts right afterwards, in overlayfs mounts with no container and nothing to fetch or save |

Each run began with an empty store and empty hosts. Only a run's first rollout is cold, so the runs took turns at which file system came first:

| seed | file systems | cases after `cold` |
|---|---|---|
| 7401 | overlay | `warm`, `first`, `host-killed`, `server-lost` |
| 7402 | FUSE | the same |
| 7403 | overlay, FUSE | the same |
| 7404 | FUSE, overlay | `warm`, `host-killed` |

**The hypervisor took much, and unevenly.** Of the time that a host wanted in a run, the median host lost 4 to 10%, and the worst 21 to 43%. The store's machine lost 59 to 66%.
The fifth slowest child is p99, and a host has about 27, so p99 is the worst host's. The rival's own p99 for ready was anywhere from 0.9 to 3.3 s, and its p50 from 0.54 to 0.68. Trust the medians more than the tails.

## The table

**Every output, saved state and merge was right, in all 24 rollouts.** Cells are in the order of the runs, in seconds, with the rival's in brackets.

| | ready, p50 | ready, p99 | the episode, p50 | p99 |
|---|---|---|---|---|
| warm, overlay | 0.64 (0.64), 0.61 (0.61), 0.69 (0.58) | 1.64 (1.38), 2.79 (1.67), 1.29 (1.91) | 7.6 (6.3), 7.8 (6.2), 7.9 (6.0) | 15.5 (13.6), 19.9 (13.6), 15.0 (13.1) |
| warm, FUSE | 0.36 (0.54), 0.61 (0.64), 0.45 (0.54) | 0.81 (1.50), 1.66 (1.50), 1.17 (1.07) | 11.5 (5.9), 13.3 (6.7), 11.0 (6.0) | 19.1 (9.7), 42.7 (15.7), 24.9 (12.8) |
| `first`, overlay | 0.78 (0.62), 0.76 (0.57) | 2.96 (1.81), 2.85 (2.52) | 8.0 (6.4), 8.2 (6.4) | 14.9 (11.5), 24.3 (20.1) |
| `first`, FUSE | 0.68 (0.55), 0.52 (0.64) | 1.06 (1.19), 1.69 (2.12) | 11.1 (5.8), 11.3 (6.5) | 17.5 (10.9), 29.8 (23.3) |
| cold, overlay | 2.38 (0.68), 2.12 (0.58) | 8.79 (3.25), 7.40 (2.45) | 11.4 (6.0), 10.8 (5.7) | 27.8 (19.0), 28.1 (16.2) |
| cold, FUSE | 3.00 (0.57), 2.15 (0.54) | 3.75 (0.93), 3.00 (1.17) | 14.4 (5.8), 13.8 (5.7) | 28.7 (15.5), 29.6 (15.1) |

| over the rival of the same rollout | overlay | FUSE | goal |
|---|---|---|---|
| warm: ready, p99 | **1.19, 1.66, 0.68** | **0.54, 1.11, 1.10** | 0.5 |
| the episode, p50 | **1.21, 1.26, 1.31** | **1.94, 1.99, 1.84** | 1.05 |
| the episode, p99 | **1.13, 1.46, 1.14** | **1.97, 2.71, 1.94** | 1.05 |
| CPU a child, of the rival's 2.1 to 2.4 s | 1.08, 1.10, 1.16 | 1.82, 1.95, 1.77 | |
| MB a child, where the rival has 15 to 20 | 19, 18, **32** | **205, 192, 205** | 30 |
| `first`: the episode, p50 | **1.26, 1.28** | **1.90, 1.76** | 1.2 |
| cold: ready at p99, over warm's | **5.4, 2.7** | **4.6, 2.6** | 1.5 |

This build's count of memory takes the free pages on each core's own list for used, so a child's MB can be off by some tens.

**We expected what one machine had shown, and it was too hopeful.** There an overlay was ready in 0.42 to 0.50 of the rival's time, and its episode took 1.01 to 1.06. Those runs had Django alone, 32 children and cores that nobody took away. We have not separated these causes.

- **An overlay's child costs a tenth more CPU than the rival's, and takes a quarter more time at p50.** Its median search took 1.1 to 1.3 s against 0.6, its tests 3.0 to 3.1 against 2.4 to 2.5, and its edit with the save 0.34 to 0.40 against 0.09.
  Loading took as long as the rival's, and `git status` less.
- **Ready is no sooner than the rival's on an overlay, and later than on FUSE.** The `spawn` takes 0.17 s at p50, which the rival does not pay. In the two hosts that we looked at, the cores were full within a second of the fork, and until then four fifths of their work was the kernel's.
  A child that is ready goes on to search, on eight threads, while its siblings are still starting. The trainer is one process, and used most of a core in that second, so it may add to the wait. We did not separate these.
- **FUSE is no better than in release 0.4,** at 1.8 to 2.0 times the rival's episode, where that had [1.5 to 1.8](figures-on-separate-machines.md#release-04-beside-03) on other machines. The search alone takes 3.7 to 4.9 s.
- **A cold overlay has twice FUSE's tail.** Both had a store that was short of CPU, so these are upper bounds. Hosts logged 35 stalls of 1.0 to 1.5 s, all in cold rollouts and all in reads through peers, with no fault injected. No command lost its outcome.

## Faults

A host or one of the three servers got `SIGKILL` 2 s after the fork, and was started again 20 s later.

| | overlay | FUSE | goal |
|---|---|---|---|
| a host: the last of its 24 to 28 children hears `fenced`, s | 11.42, 11.17, 11.36 | 11.87, 11.50, 11.07 | 12 |
| the last is mounted again, s | 11.50, 11.21, 11.48 | 12.00, 11.57, 11.20 | 12.1 |
| the episode over the rival's, p50 | 1.21, 1.31, 1.25 | 1.94, 1.96, 1.90 | |
| a server: the episode over the rival's, p50 | 1.14, 1.20 | 2.04, 1.72 | |
| the longest call, less that of the same run's warm rollout, s | 0.6, **6.2** | -0.5, -10.3 | 3 |

The last row says little. The longest call is a search or a test, and in warm rollouts with no fault it took anywhere from 9 to 27 s. The one stall that a host logged for a lost leader took 1.3 s.
To judge that goal, the benchmark should time a call with no command.

## Is an overlay ever slower than FUSE?

Two hosts ran each of these, with 32 children each but for `dense` and `lone`. They lost 7 to 31% to the hypervisor. Every answer was right. Figures are p50 over the rival's.

| case | what is compared | overlay | FUSE | goal |
|---|---|---|---|---|
| `dense`: 200 children a host, that wait 10 to 30 s between steps | the commands | 0.97, **1.51, 1.41** | **9.07, 4.91** | 1.25 |
| | ready, p99, in seconds | 4.2, 14.5, 4.6 | 3.6, 4.4 | |
| | CPU a child | 1.02, 1.15, 1.09 | 2.55, 2.14 | |
| `waiting`: 1 to 5 s between steps, three rollouts of one run | the commands | 1.10, 1.16, 0.82 | **2.04, 2.22, 2.71** | 1.25 |
| `lone`: one child on idle hosts, three of each image | the commands | 1.10 to **1.73** | **1.70 to 3.87** | 1.25 |
| | ready, in seconds | 0.09 to 0.81 | 0.19 to 0.57 | |
| `shell`, once | the episode | 1.05 | **1.73** | 1.15 |
| `install`, once | the episode | **1.58**, and 2.08 cold | **2.01** | 1.25 |
| | ready, p99, in seconds | 3.3 | 1.3 | |

The seeds were 7411 to 7413 for `dense`, 7421 for `install` and 7431 for the rest.

**No episode of these is slower on an overlay, but it is often ready later.** So [`database`](overlay-speed.md#the-cases) remains the one case whose whole episode loses, but ready, which matters most, also came later in `warm`, `first` and `install`.

- **`dense` ran to its end for the first time,** five times of five. Its hosts are not idle: 200 children need 500 CPU-s of the 800 that an episode lasts, and most want them at the same time. On FUSE they need more than there is.
  In the overlay's worst run the `spawn` took 7.7 s at p50, while the hypervisor was taking half of the hosts' time.
- **In `dense` the edit has a long tail:** 12 to 19 s at p99 on an overlay and 5 to 12 on FUSE, against the rival's 0.5. Listings of a host's processes showed the edit's own shell alive for 10 to 12 s, so it is not the save.
  We guessed that a container which had just run its tests was paying the kernel back for them. That was wrong: [it waits for the host](#the-cause-of-the-edits-tail).
- **`install` was flattered by disks in memory,** where it took 0.99. On a real disk, unpacking 10,000 files and saving them took 14 s on both file systems, against the rival's 5 to 6. A host's disk had 5 GB left of 24, with both sides' files on it.

## Not measured

Open sessions, the rival under a runtime, a frozen or drained host, a server that is cut off, `database` and `searched`.

# The same, with a host that has its share of the cores

## The cause of the edit's tail

On one machine, with 64 children on 4 cores, nearly every edit that had lasted 2 s was in the `cat` of git's hook, which waited for the host's answer. Its own processes had waited under 0.1 s each for a core.
The host's worker threads had waited 19 s for a core for each second that they ran. Each container has a cgroup, and the host, which works for them all, had the weight of one.
The packaged unit asks for that of 27, but [that does not reach crun's cgroups](overlay-cuts.md), and the benchmark's hosts have no unit.

So we put a host in a cgroup of its own (`cpu.shares`, in version 1), and changed the weight in turn. Forty containers spun on 2 cores, and eight more each appended to a file and ran `git diff --stat`, on overlays of the Go image.

| the slowest of the eight, s | the weight of one container | of 27 |
|---|---|---|
| with git's hook | 13.9, 6.1, 6.1 | 1.4, 1.5, 1.5 |
| without it | 9.8, 5.8, 5.6 | 2.8, 2.9, 2.5 |

Turning the hook off is no remedy. An earlier pair of cold rollouts, side by side on a busy machine, had shown nothing clear: the edit's p99 was 3.0 s and 2.0.

## The question, before any machine was borrowed

The hosts above had the weight of one container, where the packaged unit asks for that of 27. How much of the gap to the rival is that, and does it cause the edit's tail in `dense`?
The same 21 machines answer the first by changing the weight between rollouts, and three more the second. Both run the code of `1ba4181c`, whose reads from peers and from the store have changed.

## What the weight gains

The machines were new ones of the same kind. The median host lost 5% to the hypervisor, the worst 38%, and the store 38%. Every answer was right. The seeds were 7405, and 7414 for `dense`.

**The weight cures the tail in `dense`.** In two rollouts on an overlay, the edit's p99 was 1.6 and 0.6 s, against the rival's 1.0 and 0.1. The commands took 0.86 and 1.16 of the rival's time, which meets the goal,
and ready took 2.8 s at p99 both times, against 4.4 and 4.3. These machines also lost less time than the earlier ones, 4 and 9%, and the code is later, so only the table above isolates the weight.

**With 27 children to a host it does not close the gap to the rival.** The weight went 27, 1, 27, 1, with a warm rollout of 432 children on each file system at each. Cells are in that order.

| | overlay, 27 | overlay, 1 | FUSE, 27 | FUSE, 1 |
|---|---|---|---|---|
| ready, p50, s (the rival: 0.52 to 0.57) | 0.41, 0.51 | 0.58, 0.55 | 0.60, 0.42 | 0.48, 0.46 |
| ready, p99, s | 3.40, 1.04 | 2.59, 1.16 | 1.37, 1.44 | 1.78, 1.30 |
| that over the rival's | 2.12, 0.82 | 1.52, 1.07 | 0.78, 0.81 | 1.51, 0.71 |
| the episode over the rival's, p50 | 1.22, 1.28 | 1.26, 1.24 | 2.02, 1.69 | 1.74, 1.83 |
| the same, p99 | 2.01, 1.11 | 1.32, 1.12 | 2.01, 1.87 | 1.78, 1.72 |
| CPU over the rival's | 1.14, 1.13 | 1.12, 1.08 | 1.89, 1.67 | 1.72, 1.76 |
| the edit with its save, p50, s | 0.25, 0.26 | 0.34, 0.35 | 0.23, 0.24 | 0.25, 0.28 |
| MB a child (the rival: 7 to 12) | 7, 13 | 11, 13 | 192, 194 | 196, 194 |

Only the edit differs by more than the noise. So the first table stands, and the later code gives much the same. This build counts the cores' free pages as free, so its MB are the better ones.

The run began with a cold rollout on an overlay, at the weight of 27. It was ready in 2.6 s at p50 and **3.0 s at p99**, where the earlier two took 7.4 and 8.8, and its episode took 1.78 of the rival's. No host logged a stall.
That is one run, and the code, the weight and the machines all differ, so we cannot say which helped.

## What to do next

1. Give the host its weight with crun too. `Slice=-.slice` should put the packaged unit beside crun's cgroups, and has not been tried. A host that made one parent for all its containers' cgroups would need no setting.
2. Find the overlay's remaining quarter, which is in the search and the tests. Time each image alone first.
