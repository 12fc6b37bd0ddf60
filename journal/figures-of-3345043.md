# Figures of release 3345043

This is `docs/performance.md` as that release had it. Its baseline is behind one store of 400 to 500 MB/s
throughout. [performance.md](../docs/performance.md) has today's.

Every benchmark is `forklog bench NAME --scale full --seed N`, checks each answer against an
independent model, and fails on a wrong one. **Bold** figures miss their goal.

- **Commit.** A build of `8f669e5` with the change in `19f76c2`, unless a row names another.
- **Store.** The stand-in with its [`s3` profile](../docs/object-store.md): about 26 ms for a GET and 30 ms
  for a PUT. Nothing here was measured on Amazon S3.
- **Base.** Debian's `linux-source` 6.1 in git: 78,600 files, 1.6 GB.
- **Machines** are virtual, with Linux 7.3, 8 cores and 32 GiB unless stated. Their processors differ
  by up to 2×. Links between them use TLS, and go through tunnels that cost CPU.

## Fork storms

27 parents have each run `git status` and written 50 MB in 2,000 files, the last 1 MB just now. They
all sync and fork 16 ways, and the cluster places the 432 children on 16 hosts. The clock runs from the
sync until a child has run `git status` and a `cksum` of 20 MB, each through `forklog enter`.

| compared with | is |
|---|---|
| the baseline | overlayfs, with each layer saved as `tar \| zstd` in parallel parts and fetched once for each host. It has the same placement, a fixed path and a git hook that costs nothing |
| the floor | the same commands, as many at once, in one warm directory on ext4 with plain git |

The store has a machine of its own, which served some 400 to 500 MB/s in all. That slows the baseline far
more than forklog, whose hosts fetch from each other. With nothing to fetch, save or mount, overlayfs
takes 1.0 s: a third of forklog's time.

```sh
forklog bench storm-worker --host NAME --dir DIR --git GIT --python python3 …    # beside each host
forklog bench storm --scale full --store URL --workers URL,… --git GIT --python python3
```

Each figure is the median and range of three runs, on three sets of machines and with three seeds.
Ratios are taken within a run. With git 2.56, the floor's p99 is 1.58 s:

| case | hosts | forklog's p99, s | baseline's | speed-up (goal 2) | over the floor (goal 1.2) |
|---|---|---|---|---|---|
| `cold` | are empty, but for the four that run parents | 4.9, 3.9–5.1 | 28.2 | 6.0, 4.5–7.3 | **2.9**, 2.7–3.2 (goal 1.5) |
| `warm` | have run this base | 3.1, 2.7–3.4 | 6.0 | 2.1, **1.8**–2.2 | **2.0**, 1.8–2.0 |
| `back-to-back` | have just finished another storm | 3.1, 2.7–3.6 | 7.7 | 2.5, 2.1–3.1 | **1.8**, 1.8–2.3 |
| `many-bases`, twice a run | have run some of 16 commits | 2.5, 2.2–3.2 | 9.4 | 3.5, 3.0–4.1 | **1.6**, 1.5–1.9 |
| `last-moment` | as warm, with all 50 MB written just now | 4.8, 4.6–5.4 | 7.0 | 1.4, 1.3–1.5 (goal 1) | |

With Debian 12's git 2.39, the floor's p99 is 1.71 s:

| case | forklog's p99, s | baseline's | speed-up | over the floor |
|---|---|---|---|---|
| `cold` | 4.5, 3.9–5.5 | 27.4 | 6.5, 6.1–7.1 | **2.8**, 2.3–3.0 |
| `warm` | 3.1, 2.5–3.2 | 6.7 | 2.1, 2.1–3.1 | **1.7**, 1.5–1.8 |
| `back-to-back` | 3.3, 3.1–3.6 | 8.7 | 2.8, 2.5–3.2 | **1.8**, 1.8–2.2 |
| `many-bases` | 2.7, 2.2–3.4 | 8.9 | 3.5, 2.6–4.6 | **1.6**, 1.3–1.8 |
| `faulted`: a server and a host are killed 0.3 s in | 3.6, 3.3–4.0: at most 1.1 s over warm (goal 3) | | | |

The other measures, with git 2.56 but for `find`:

| | result | goal |
|---|---|---|
| `searched`: p99, with one `git grep` of the whole tree too | 65 s, 54–76; overlayfs with nothing to fetch 16 s; the floor 8.3 s | |
| over that overlayfs | **4.1**, 3.5–4.2 | 2 |
| memory a child, which fills the host | **884 MB** | 858, to fit 40 in 32 GiB |
| `warm` and `back-to-back` through the Python client, over Rust | 0.68–1.08 | 1.1 |
| `warm`: CPU a child, with the parents' and all work ahead | **0.64 s**, 0.58–0.66 | 0.5 |
| `warm`: memory a child, the kernel's included | **58 MB**, 54–60 | 50 |
| children that saved anything, having only looked | none | none |
| `find`, which stats every file, in place of `git status` (one run, `eefcaa1`) | p99 8.6 s; the floor 1.0 s | |

The Python storm always follows the Rust one, so its hosts are a little warmer.

The median child's time in seconds, and the cost for each child while the clock runs, with git 2.56:

| | p50 | worst | sync | fork and mount | `git status` | `cksum` | CPU-s | memory | store requests | store traffic |
|---|---|---|---|---|---|---|---|---|---|---|
| floor | 1.17 | 1.8 | | | 1.10 | 0.03 | 0.37 | 1 MB | | |
| cold, baseline | 15.1 | 30.8 | 3.68 | 10.6 | 0.59 | 0.09 | 0.91 | 81 MB | 7.4 | 20 MB |
| cold, forklog | 3.62 | 5.2 | 0.26 | 0.14 | 2.26 | 0.71 | 0.88 | 82 MB | 1.7 | 1.3 MB |
| warm, baseline | 5.29 | 7.0 | 2.34 | 2.11 | 0.29 | 0.08 | 0.34 | 35 MB | 4.4 | 6.7 MB |
| warm, forklog | 1.77 | 3.6 | 0.12 | 0.11 | 0.91 | 0.63 | 0.53 | 53 MB | 0.2 | 0.1 MB |

Hosts are short of CPU throughout. Most of the gap to the floor is in reading 900 small files through
FUSE, and in the fullest host, which has 32 children. [The journal](storm.md#sixteen-machines) has the profile.

Earlier versions on 16 such hosts, p99 in seconds from one run each:

| | cold | warm | back to back | searched | CPU-s a warm child, with work ahead |
|---|---|---|---|---|---|
| `41cd7a3`, by its own benchmark, with git 2.39 | 17.5 | 8.3 | 16.0 | | 2.5 |
| `06c1d01`, with `--forklog PROGRAM --gap 30` and git 2.56 | 15.2 | 4.2 | 6.3 | 56 | 2.7 |

### On hundreds of hosts

`--scale wide` has 27 children on each host of one core, 11,000 files, a tenth of the bytes, and a store
that carries 200 MB/s. The goal is the floor plus twice the time that the store's link needs for each
distinct byte. Every child was ready and right, and no healthy host lost a lease. One run of each:

| hosts; children | storm | p99, s | over the goal | MB written | MB served | served for each child |
|---|---|---|---|---|---|---|
| 240; 6,480 | cold | 14.8 | 0.91 | 1,399 | 506 | 78 KB |
| | warm, twice | 11.3; 12.5 | 0.72; 0.78 | 1,360; 1,386 | under 1 | none |
| 504; 13,616 | cold | 31.6 | 0.98 | 2,993 | 984 | 72 KB |
| | warm | 24.9 | 0.77 | 2,980 | 155 | **11 KB**: more than on 240 |

In a fourth storm on 240 hosts, a server and 24 hosts were killed 0.3 s in, and the store was cut off
for 30 s. Every child became ready, the last **11.9 s** after the store's return (goal 10). The slowest
waited 39 s for their parents' syncs. The benchmark takes a dead parent over only once its lease has lapsed.

## 80,000 resumes

`bench scale --share 9` on nine machines: **protocol only**. 3,000 hosts run the real host code and read
a few files through real caches, but mount nothing. They keep 40,000 sessions syncing, while 5,000 of
them fork 16 ways. Each server has 4 cores of a machine of its own, and there are 32 shards. One run of each:

| servers | the last resume is served after (goal 2 s) | residents' sync p99 over calm, as each machine saw it (goal 2) |
|---|---|---|
| 1, with eight of the nine shares | **3.5 s** | 1.3–**2.3** |
| 2 | 1.9 s | 1.2–**2.6** |
| 4 | 1.7 s | 1.0–1.8 |
| 8 | 1.5 s | 1.0–**2.3** |

Throughput doubles from one server to two, and then **barely grows** (goal: 0.8× linear). What limits it
past two has not been found. With one server, the ninth machine was not ready in time.

## Single operations

Each on one machine. A range covers two runs.

| benchmark | measures | result | goal |
|---|---|---|---|
| `preempt` | host killed, to ready elsewhere with `--takeover` | p50 74–79 ms: 1.42–**1.50×** a plain resume | 1.5× |
| | the same, by expiry | 7.2 s at worst | 10 s |
| | server killed, to the next sync | 1.4 s at worst | 3 s |
| `merge` | 100 changed files, in turn or on cold servers | p50 **127–252 ms**, worst 425 ms | 4 PUTs (120 ms) |
| | 16 at once into one target | p50 **620–656 ms**, worst 3.1 s | the same |
| `import` | the base | 2.2 s: **1.09–1.13×** parallel `tar \| zstd` | no slower |
| `fairness` | writing and saving 20 files beside a writer, a reader or a creator that never pauses | p50 1.38×, 1.05× and 0.96× calm | 2× |
| `cost` | a step: 17 sessions write 50 MB each, and one is merged | 315 PUTs and 40 GETs: $1,589 for a million steps | |
| | stored for each fork; stored over live bytes after GC | 180 bytes; 1.00 | 1 KB; 1.5 |
| | reads of a hot base that reach the store | 0.01% | 0.1% |

Prices are $0.005 for 1,000 PUTs or listings, and $0.0004 for 1,000 GETs.

## Overload

`bench overload` offers ten times the demand that one limit of the store allows, and then calm. A
bystander's commits do not count as useful. Two runs, each on one machine:

| limit | useful share (goal 80%) | a bystander's p99 (1 s) | normal again after (5 s) |
|---|---|---|---|
| bandwidth, reads | 95–99% | 0.09–0.10 s | 0.4–0.5 s |
| bandwidth, uploads | 93–94% | 0.13–0.14 s | 0.4 s |
| requests a second | **57–60%** | 0.17–0.20 s | 0.5 s |
| connections | **68–71%** | 0.34–**1.55 s** | 0.6–1.8 s |

## Coding tools

`bench tools` gives wall time over ext4's, in a fresh fork and then again.

`--only large:` on the base, as medians of one run's three rounds. The goal is 3.

| | ext4, s | overlayfs | forklog | forklog again |
|---|---|---|---|---|
| `rg` | 0.40 | 1.22 | **9.0**, and 25 in the worst round | 1.45 |
| `find` | 0.34 | 2.21 | **4.3** | 1.82 |
| `git status` after `rg` | 0.20 | 1.29 | **3.2** | 1.25 |

## A million sessions in one family

`bench search` at release `06c1d01`, protocol only, on a busy machine of 32 cores: ten million stored
sessions, a million of them in one family, of which 20,000 are live. One run:

| | result | goal |
|---|---|---|
| p50 of fork, resume, sync, pause and merge, with the live sessions idle | 31–41 ms | 1.5× an empty cluster's |
| the same, while they make 1,000 saves a second | **66–78 ms** | the same |
| the leader is killed, and 4,992 sessions all save 4 KiB | the last after 2.5 s | 3 s |
| a server's peak memory, with a pass over the whole family that takes 21 s | 1,365 MiB | 2 GiB |

## Not measured on this commit

`sync`, `ancestry`, `density`, `idle`, `growth`, `merge-large`, the other rows of `tools`, and the
soak. [The last release's figures](earlier-figures.md) have those, and the extrapolation to 3,000 hosts.
