# Figures until release 0.7

These are the figures that [performance.md](../docs/performance.md) had before it was limited to one release. **Bold** ones miss their goal. The store is the stand-in with its `s3` profile. [cost-of-0.7](cost-of-0.7.md) has what that release changed.

## Release 0.6

These are release builds of commits shortly before the release, on a virtual machine with 32 cores of an AMD EPYC,
128 GiB and Linux 6.18. Ranges are over three runs, which alternated with three of release 0.5.
[The journal](cost-of-0.6.md) has every run. Some goals here are stricter than those that `bench` prints.

Together, the rollout and the single operations take the same CPU as in 0.5. A small `spawn` and a large save are 14% slower
at the median, with ranges that overlap.

### A rollout on one machine

Two parents fork 16 ways in the Django image, and each child plays [the episode described below](#rollouts). The rival runs
the same commands on overlayfs, with no container and nothing to fetch or save.

```sh
scripts/rollout-tasks DIR python
forklog bench rollout --scale full --tasks DIR --python python3 --case warm
```

| | 0.6 | 0.5 | 0.6 as a ratio | goal |
|---|---|---|---|---|
| warm: ready, p99 | 0.33–0.42 s | 0.34–0.51 | 0.45–**0.56** of the rival | 0.5 |
| the episode, p50 | 3.6–4.1 s | 3.2–4.8 | **1.53–1.86** of the rival | 1.05 |
| the episode, p99 | 4.1–5.2 s | 4.0–6.3 | **1.61–1.94** of the rival | 1.05 |
| memory a child | **164–166 MB** | 162–168 | | 30 |
| cold: ready, p99 | 0.41–0.49 s | 0.48–0.63 | 1.18–1.22 of warm | 1.5 |

### Single operations

`exec` ran with `--scale full --runtime crun`. The others ran at the default scale, whose base has 4,000 files.
Figures are in ms, and times are p50 unless stated.

| benchmark | measures | 0.6 | 0.5 | goal |
|---|---|---|---|---|
| `sync` | a 4 KiB write and `fsync` | 41–45 | 38–44 | 1.5 PUTs |
| | the same on a busy shard | 64–65 | 67–74 | |
| | the same with an express log | **17–18** | 17–18 | 12 |
| | saving 50 MB in 2,000 files | 131–167 | 116–154 | an archive's 181–214 |
| | a `sync` call with nothing to save | 27–29 | 27–30 | |
| `spawn` | a parent with a small unsaved change, to 16 mounted children | 48–55 | 45–49 | 60 |
| | the same with 1 MB | **100–102** | 103–107 | 100 |
| `merge` | 16 winners with 100 changed files each, in turn | **118–132** | 117–133 | 2 PUTs |
| | all at once | **282–358** | 226–391 | 5 PUTs |
| | the slowest of those | **873–916** | 726–937 | 15 PUTs |
| `ancestry` | a cold resume at generation 1, all six samples | 64–121 | 70–166 | 2,000 |
| | the same at generation 100 | 50–100 | 51–258 | 2,000 |
| `exec` | CPU for a container and its first command | 35–**44** | 38–44 | 35 |
| | CPU for a later command | **5.0–5.5** | 4.8–5.2 | 3 |
| | CPU for a sandbox and its first `enter` | **35–38** | 34–38 | 15 |

### 80,000 resumes on one machine

`bench scale --scale full --commands 0 --shards 32` is **protocol only**. 3,000 simulated hosts prove their store and keep
40,000 sessions syncing on two servers, while 5,000 of them fork 16 ways. The machine lost much time to other tenants.

| | the last resume is served after (goal 1 s) | residents' sync p99 over calm (goal 2) |
|---|---|---|
| first run | **1.44 s** | 1.2 |
| second run | **stopped after 110 s, still setting up** | |
| third run, with half the load | 0.79 s | 1.3 |
| release 0.5, whose hosts skip the proof | **1.95–4.36 s** | **2.1–3.4** |

A whole run of 0.5 took 64 to 79 s. The first run of 0.6 took 65 s, and the third 96 s. Why the last two were slow is not known.

### A bad day

`bench recovery --scale full --server-cores 12 --faults FAULT` strikes a cluster of 3,000 simulated hosts. Its 120,000
sessions each save 1 to 40 KB every 20 s, and a tenth also write all the time. It is **protocol only**, and ends by reading
every session's last save back. The cluster is *normal* once the p99 of a save is at most twice what it was in calm.

These are from release builds on virtual machines of 32 cores, with `--packs 0` and the stand-in's objects in memory (`TMPDIR` on
a tmpfs). In calm the two servers used 6 to 7 cores, and p99 was 0.15 s. Each figure is one run, and misses are bold. None is of
this release's final code, and those marked † are of an earlier release.

| fault | result | goal |
|---|---|---|
| `server` † | a save waits 2 s longer at worst | 3 s |
| `restart` | normal after 7 s; after **33 s** with the stand-in's objects on disk | 10 s |
| `hosts` | 40,000 sessions run again after **47 s**; the others' p99 is **57 times** calm | 15 s; 3 times |
| `zone` † | **25 s**; **31 times** | 15 s; 3 times |
| `outage` † | normal after **13 s**; a server takes **4,115 MiB** | 10 s; 3,584 MiB |
| `flood` | 90% of the best throughput; normal after **10 s** | 80%; 5 s |
| `sick-hosts` † | they get **98** of 1,330 new sessions | none after 5 s |

No live server was dropped. The journal has [every run](busy-servers.md), and says [what bounds each miss](bad-day.md).

## Older figures, not measured again

**Nothing from here on was measured on release 0.6.** The goals are those of the time, and release 0.5 was
[slower in some ways](cost-of-the-fixes.md).

- **Commit.** Unless stated, these are of release 0.4: `401104d` on separate machines, and commits shortly before it on one.
- **Machines** are virtual, with Linux 7.3, 8 cores and 32 GiB unless stated. Their processors differ
  by up to 2×, and some lose a third of their time to other tenants. Links between them use TLS, and go
  through tunnels that cost CPU.
- A **roofline** is what a stage's round trips and pages must cost. [The journal](figures-on-separate-machines.md)
  derives each, has every run, and compares them with release 0.3.

### Rollouts

A trainer on its own machine uses the Python client and `exec`. Fourteen parents each fork 16 ways, onto 8
hosts with runc. Each child runs `git status` (it is then *ready*), searches its project, loads its libraries, runs
tests and edits, with a sync after each step. The images hold Django, a Go tree and a Node project: 0.7 to
1.1 GB each, with about 6,000 files in git. The rival runs the same commands on the same hosts in overlayfs
mounts, with no container and nothing to fetch or save.

```sh
scripts/rollout-tasks DIR                                         # builds the images
forklog bench storm-worker --host NAME --dir SCRATCH …            # beside each host
forklog bench rollout --scale full --tasks DIR --python python3 --store URL --workers URL,…
```

Ranges are over three runs, with four warm rollouts among them.

| | forklog, s | over the rival | goal | roofline |
|---|---|---|---|---|
| warm: ready, p99 | 0.82–0.95 | 0.71–0.81 | 1.1 | |
| the episode, p50 | 10.4–11.7 | **1.49–1.82** | 1.25 | 1.4 |
| the episode, p99 | 15.5–20.6 | **1.68–2.15** | 1.25 | 1.4 |
| CPU a child | 3.5–3.8 | 1.53–1.64 | | 1.4 |
| agents wait 1 to 5 s between steps: their commands, p50 (two runs) | | **1.42–1.66** | 1.25 | |
| one child alone: its commands (each image once) | | **1.45–2.43** | 1.25 | |
| cold: ready, p99, and that over warm | 1.35–1.72 | **1.60–1.85** | 1.5 | 1.1 |

The median warm child's steps, in seconds:

| | `git status` | search | load | tests | edit | five syncs | memory |
|---|---|---|---|---|---|---|---|
| forklog | 0.47–0.50 | 2.8–3.1 | 2.4–2.8 | 3.2–4.0 | 0.16–0.19 | 0.26–0.29 | 215 MB |
| the rival | 0.59–0.65 | 0.56–0.59 | 2.0–2.5 | 2.4–2.9 | 0.08–0.10 | | 17 MB |

With a fault early in a rollout, every output and saved state was right. One run of each:

| fault | result | goal |
|---|---|---|
| a host is killed | its 32 children hear `fenced` after 1.6 s, and are mounted again after 2.0 s. Release 0.5 waits [about 1.9 s longer](cost-of-the-fixes.md) | 2 s; 3 s |
| a host is frozen (one machine) | the same after 7.3 and 7.4 s | 10 s |
| a server is cut off from the hosts for 25 s | ready takes 1.9 s at p99, and an episode's five syncs 2.3 s | 3 s more |

### Fork storms

The base is Debian's `linux-source` 6.1 in git: 78,600 files, 1.6 GB. 27 parents have each run `git status`
and written 50 MB in 2,000 files, the last 1 MB just now. Each makes one `spawn` of 16, and the cluster places
the 432 children on 16 hosts. The clock runs until a child has run `git status` and a `cksum` of 20 MB, each
through `forklog enter`. Git is 2.47.

| compared with | is |
|---|---|
| the baseline | overlayfs, with each layer saved as `tar \| zstd` in parallel parts and fetched once for each host. It has the same placement, a fixed path and a git hook that costs nothing |
| … behind one store | whose machine serves 400 to 500 MB/s in all. That slows the baseline far more than forklog, whose hosts fetch from each other |
| … behind a wide store | of eight such stand-ins of 4 cores, which is nearer to S3 |
| overlayfs | the baseline with nothing to fetch, save or mount |
| the floor | the same commands, as many at once, in one warm directory on ext4 with plain git |

```sh
forklog bench storm --scale full --store URL --workers URL,… --wide-stores URL,…
```

p99 in seconds, of every storm in three runs on two sets of machines. Two of the runs had the rivals.

| case | forklog | baseline, one store | baseline, wide store | overlayfs | the floor |
|---|---|---|---|---|---|
| `cold` | 3.7, 4.3, 7.2 | 21, 35 | | | 1.5–1.7 |
| `warm` | 2.3, 2.6, 3.0, 3.4, 5.2, 6.4 | 6.6–8.5 | 2.5–2.8 | 0.9–1.0 | 1.5–1.7 |
| `back-to-back` | 3.1, 3.6, 5.4 | 10.6, 11.5 | | | 1.5–1.7 |
| `searched`: with a `git grep` of the whole tree | 44, 45, 47 | | | 14, 15 | 6.6–8.9 |

The slowest host decides p99, and it is usually one that is losing time to other tenants. The warm p50 is 1.6 to 1.8 s.

| ratios, each within one run | result | goal | roofline |
|---|---|---|---|
| cold: speed-up over the baseline | 4.8, 5.6 | 4 | |
| cold over warm | 0.6, **1.7, 2.1** | 1.3 | 1.1 |
| warm: speed-up behind one store | **1.0, 2.0, 2.8** | 3 | |
| warm: speed-up behind a wide store | **0.38, 0.75, 0.92**; at p50, 0.94–1.21 | 1 | |
| warm: p99 over the floor | **1.3–4.1** | 1 | 0.9 |
| warm: CPU a child, 0.47–0.55 s, over overlayfs's | **2.3–2.8** | 1.65 | 1.5 |
| `searched` over overlayfs | **3.1, 3.2** | 2.3 | 2 |
| `searched`: memory a child, which fills the host | **940–1,010 MB** | 858 | |

The median warm child spends 0.15 s in the `spawn`, whose two PUTs take 0.08, then 0.8 s in `git status` and
0.6 to 0.8 s in `cksum`. On overlayfs those two take 0.5 and 0.1 s. It takes 50 MB of memory, and 0.1 MB from the store.

#### On hundreds of hosts

`--scale wide` has 27 children on each host of one core, 11,000 files, a tenth of the bytes, and a store
that carries 200 MB/s. The goal is the floor plus twice the time that the store's link needs for each
distinct byte. In one run on 994 hosts, every child of the cold storm was ready and right, with a p99 of 24.7 s against a
goal of over 60. The store served 1.5 GB, having taken 6.1. **The run then failed** before its warm storm: the store's
machine stopped answering hundreds of hosts, and a call gave up as `unavailable`. The cause is not known.

### 80,000 resumes

`bench scale --share 12` on twelve machines: **protocol only**, and from before its hosts proved their store. 3,000 hosts run the real host code and read
a few files through real caches, but mount nothing. They keep 40,000 sessions syncing, while 5,000 of
them fork 16 ways. There are four servers, each on a machine of its own, and 32 shards. A range is over the twelve.

| | the last resume is served after (goal 1 s; roofline 0.5) | residents' sync p99 over calm (goal 2) |
|---|---|---|
| `--commands 0`, three runs | 0.93, 0.95 and 1.00 s | 1.4–**2.6** |
| beside 6,000 commands a second, one run of `2d57e6f` | **1.77 s** | **2.2–5.2** |

Forklog adds **158–170 ms** to those commands at p99 in calm, and **0.5–0.8 s** during the storm. The goal is 150 ms, and the roofline 104.

### Other operations

With runc, a container and its first command take **103 to 106 ms** of CPU.

`tar x` of 6,200 names on an idle host takes **3.3 to 4.2** times as long as on ext4 (goal 2.5, roofline 1.7). [The journal](idle-hosts.md) has the method.

`scripts/time-calls.py` times every other call once. With 15,000 sessions on the Linux base, `check` takes 14 s,
and 200 `commit`s at once 0.44 s.

### Overload

`bench overload` offers ten times the demand that one limit of the store allows, and then calm. The useful
share counts one block to a request, so fetching whole packs takes it past 100%. Three runs of a debug build on a busy machine:

| limit | useful share (goal 80%) | roofline |
|---|---|---|
| requests a second | 150–216% | 380% |
| connections | **72**–107% | 210% |

A bystander's save took at most 0.73 s at p99 (goal 1 s), and reads were normal again within 2.6 s (goal 5).

### A million sessions in one family

`bench search` at release 0.2, protocol only, on a busy machine of 32 cores: ten million stored
sessions, a million of them in one family, of which 20,000 are live. One run:

| | result | goal |
|---|---|---|
| p50 of fork, resume, sync, pause and merge, with the live sessions idle | 31–41 ms | 1.5× an empty cluster's |
| the same, while they make 1,000 saves a second | **66–78 ms** | the same |
| the leader is killed, and 4,992 sessions all save 4 KiB | the last after 2.5 s | 3 s |
| a server's peak memory, with a pass over the whole family that takes 21 s | 1,365 MiB | 2 GiB |

## Benchmarks with no recent figure

These were not measured again either: the storm's `many-bases`, `last-moment` and `faulted` cases, the storm with git 2.39,
`preempt`, `import`, `fairness`, `cost`, `tools`, `ancestry` at 200 and 2,000 generations, `density`, `idle`, `growth`,
`merge-large` and the soak. The journal has the figures of [0.3](figures-of-3345043.md) and of
[earlier releases](earlier-figures.md).

## Figures from other pages

In a fresh mount of the Linux 6.1 source, on 8 cores of a virtual AMD EPYC machine with Linux 7.3 and a warm host, three runs. They were timed with no round trip for an `open`, which the last three rows now pay for each file:

| | ext4, s | forklog, s |
|---|---|---|
| `git -c core.fsmonitor=false status` | 0.17 | 1.8–2.0 |
| `find . -size +9M` | 0.23 | 1.3–1.4 |
| `rg -c WORD` | 0.19 | 2.6–2.7 |
| `git grep -c WORD`, in 16 mounts at once | 4.9 | 16.5–17.7 |
| the same in 40, within 32 GiB (one run) | 7.6 | 41 |

200 images with the same two lower layers (Debian 12's minimal system and Python's library, 8,184 names) and 1 MB of their own took 297 MB in the store, 1.07 times their distinct gzip layers. `scripts/shared-layers.py 200 DEBIAN_DIR PYTHON_DIR` measures it.

The map of Linux 6.1 with its git directory (84,000 names) is 382 nodes on two levels, and takes 7.2 MB in two packs.
