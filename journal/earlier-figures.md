# Figures of earlier releases

This is `docs/performance.md` as release `06c1d01` had it, with each figure's commit and machine. It
describes spare mounts and a git hook that are gone. [performance.md](../docs/performance.md) has today's.

Every benchmark is `forklog bench NAME --scale full --seed N`, checks each answer against an
independent model, and fails on a wrong one. A range is the best and worst of three runs with
different seeds, unless the text says otherwise.

- **Store.** The stand-in with its `s3` profile: about 26 ms for a GET and 30 ms
  for a PUT. Nothing here was measured on Amazon S3.
- **Base.** Debian's `linux-source` 6.1 in git: 78,600 files, 1.6 GB.
- **Small machines** are virtual, with 8 cores, 32 GiB and Linux 7.3. Links between them use TLS,
  carry about 100 MB/s, and cost CPU. Their processors differ by up to 2×. The **large machine** has
  32 cores and Linux 6.18. The **shared machine** has 32 cores and Linux 7.3, and runs other work too.

## Fork storms

Seven parents have each written 50 MB in 2,000 files, the last 1 MB just now. They all sync and fork
16 ways, and the cluster places the 112 children on six hosts. The clock stops when a child is mounted,
has run `git status` through `forklog enter`, and has read 20 MB.

The baseline is overlayfs over a base unpacked once for each host, with the parent's upper directory
saved as `tar | zstd` in parallel parts, and fetched once for each host. It has a fixed path and a git
hook too. The floor is the same commands, as many at once, in one warm directory with plain git.

`--scale wide` is the same storm with a tenth of the bytes, 27 children on each of many hosts, and a
store that carries 200 MB/s. It has not been run on separate machines.

### On separate machines

These figures are of release 0.1.0. Neither side had a git hook, and two hosts ran the parents and four
the children. A hook makes the baseline much faster, so do not expect these ratios from today's benchmark.

`bench storm --store URL --workers URL,…`, with `bench storm-worker` beside each host, on small
machines. Each speed-up is the baseline's p99 over forklog's in the same run.

Times are p99 in seconds: the median and range of three runs at commit `7e09a08`.

| case | hosts | baseline | forklog | speed-up | goal |
|---|---|---|---|---|---|
| `cold` | have empty disks and caches | 26.8, 16.7–26.9 | 7.2, 6.3–7.3 | 3.72×, 2.29–4.27 | 2× |
| `warm` | have run this base | 7.0, 6.2–7.1 | 2.8, 2.3–3.2 | 2.54×, 2.17–2.72 | 2× |
| `last-moment` | as warm, with all 50 MB written just now | 6.2 | 2.6 | 2.35×, 2.07–2.63 | 1× |
| `back-to-back` | have only just finished another storm | 8.1 | 5.1 | 1.58×, 1.40–1.81 |  |

The time of the median child, and the cost for each child, as medians of those runs:

| | sync | fork and mount | `git status` | read | CPU | memory | store requests | store traffic |
|---|---|---|---|---|---|---|---|---|
| cold, baseline | 0.64 s | 6.31 s | 2.94 s | 0.04 s | 1.45 s | 201 MB | 11 | 28 MB |
| cold, forklog | 0.09 s | 0.05 s | 3.86 s | 0.23 s | 1.81 s | 264 MB | 10 | 8 MB |
| warm, baseline | 0.52 s | 1.20 s | 3.24 s | 0.05 s | 0.97 s | 125 MB | 7 | 10 MB |
| warm, forklog | 0.09 s | 0.36 s | 1.13 s | 0.41 s | 0.80 s | 74 MB | 4 | 2 MB |

- **Work done ahead.** Warm storms use spare mounts, made in the 30 s between storms.
  Between storms forklog spends about 1 CPU-second for each child, and the baseline 0.1.
  Each spare holds about 120 MB of kernel memory, and a host that expects 28 children keeps 43.
  A back-to-back storm has few left, and shows what happens without them.
- **The speed-up depends on the machines**, mostly through the baseline, whose cold figure is the
  slowest host's time to fetch and unpack the base. On another set (`2dfe43f`, three runs) it was
  4.28–4.56× cold and 3.23–3.40× warm, with forklog's own times about the same. In the worst run of
  an [older commit](storm.md#what-moved-the-figure), no host was slow at that, and it was 1.28× cold.
- **Slow links help forklog.** The baseline moves more on the clock. With faster links the warm
  speed-up would be nearer the ratio of CPU.

Three more kinds of storm, from commit `93a0303` or before:

- **Eight generated bases** of 40,000 to 200,000 files (`--mix`, one run): 16.1 s against 40.3 s
  cold, and 7.5 s against 20.3 s warm. Some hosts meet a base for the first time in the warm storm.
- **48 hosts**, with 864 children on 32 of them (`--parents 54 --no-baseline`, one run): p99 12.4 s
  cold and 4.2 s warm. The store moved 5.8 MB for each child cold, and 0.5 MB warm. The baseline
  was left out, since one stand-in cannot feed it.
- **A server and a host killed in mid-storm** (`--parents 2 --case faulted`, one small machine):
  every child became ready, with p99 from 0.8 s less to 0.9 s more than in a calm storm. If the
  server dies while it is mounting on that same host, those children wait 7 s for its lease to lapse.

### On one machine

`bench storm --case warm --rounds 1 --no-baseline` on the large machine, with scratch files in memory,
at commit `53a58d0` and alternating with release 0.1.0, whose own benchmark uses neither `enter` nor the
hook. All six hosts share one kernel. Each figure is the median and range of three runs.

| | now | 0.1.0 | goal |
|---|---|---|---|
| cold p99, s | 19.7, 18.3–19.9 | 21.0, 20.4–27.4 | 2.5× the floor: missed |
| warm p99, s | 6.2, 4.5–6.6 | 5.6, 4.6–6.3 | 1.5× the floor: missed |
| the floor's p99, s | 1.44, 1.43–1.57 | | |
| CPU-seconds for each child: cold; warm | 2.6; 1.3 | 2.8; 1.3 | 0.5 in all: missed |
| CPU-seconds for each child ahead of a warm storm | 3.3 | 3.2 | |

The hook has not made this storm faster. Crawls and spare mounts still take over half of its CPU.

## 80,000 resumes

`bench scale`: **protocol only**. 3,000 hosts run the real host code and read a few files through real
caches, but mount nothing. They keep 40,000 sessions syncing, while 5,000 of them fork 16 ways, four
children to a host. Ten small machines play the hosts (`--share 10`), and four servers have a machine
of 4 cores each, with 32 shards. This is one run, at commit `68b3432`.

| | result | goal |
|---|---|---|
| the storm is served in | 1.77 s | 2 s |
| residents' sync p99, storm over calm, as each machine saw it | 2.9× to 3.8× | 2×: missed |
| a server's peak memory | 820 to 970 MiB | |

Growth with the number of servers was last measured at commit `93a0303`, with machines of 8 cores and
one child to a host: 5.7 s on one server, 2.1 to 2.7 s on two, 1.6 to 2.9 s on four, and 1.5 to 1.8 s
on eight. That misses the goal of 0.8× linear.

`bench idle` runs 30,000 simulated hosts, and replaces 1% of them each minute. Each of four servers
then uses 0.58 cores and 420 MiB, against a goal of one core (one run, on the shared machine).

One family lives in one shard, which stages about 31,000 transactions for each CPU-second. On a
shard that is never idle, a commit takes 52 ms where a PUT takes 30. On one that
only answers reads, a read takes 26 to 31 ms where a GET takes 26
(`cargo run -p forklog-sim --example commits`, in simulated time).

## A million sessions in one family

`forklog bench search --scale full`, protocol only: two servers with default settings, four shards and
200 simulated hosts, on the shared machine at a load of about 110. The cluster stores ten million
sessions, a million of them in one family, of which 20,000 are live. The stored sessions are written
straight into the shards, each with two saves of 64 bytes and no pack. One run, with 30 calls of each
kind to forks of random sessions; by then the live sessions have brought most of the family's rows
into the cache.

| p50 in ms | fork | resume | sync | pause | merge | goal |
|---|---|---|---|---|---|---|
| empty cluster | 31 | 36 | 40 | 53 | 35 | |
| full, and the live sessions idle | 31 | 41 | 33 | 36 | 32 | 1.5×: met |
| full, and they make 1,000 saves a second | 78 | 78 | 66 | 76 | 67 | missed, at 1.4–2.5× |

In the last row the shard is never idle, so each call first waits for the PUT in flight.

| | result | goal |
|---|---|---|
| the leader is killed, and 4,992 sessions of the family all save 4 KiB | the last after 2.5 s | 3 s |
| a server's peak memory, with a pass over the whole family | 1,365 MiB | 2 GiB |
| `gc` with that pass | 21 s | |

## Single operations

Each on the shared machine, and from one run unless it gives a range.

| benchmark | measures | result | goal |
|---|---|---|---|
| `sync` | 4 KiB and `fsync`, in a grown session | p50 32 ms, p99 98 ms: 1.1× a bare PUT's | 1.5×, 2× |
| | nothing to save | 0.3–0.7 ms | |
| | 50 MB in 2,000 files | 93 ms, against the baseline's 117 ms. Writing them takes 0.25 s, against 0.06 s | no worse |
| `preempt` | host killed, to ready elsewhere with `--takeover` | p50 63 ms | as any resume (66 ms) |
| | the same, by expiry | 7.2 s at worst | 10 s |
| | server killed, to the next sync | 1.4 s at worst | 3 s |
| `ancestry` | cold resume to the first file read, with GC running | p99 0.32 s at generation 1, 0.28 s at 200, 0.36 s at 2,000 | 2 s, and 1.2× |
| `merge` (two runs, at a load of 150) | 100 changed files, in turn or on cold servers | p50 49–77 ms, worst 169–452 ms | 4 PUTs (125 ms): met by 12 to 15 of 16 |
| | 16 at once into one target | p50 194–231 ms; 107 ms on the generated base of 4,000 files | p50 within 4 PUTs: missed on Linux |
| `merge-large` (one run, at a load of 90) | 16 at once, of 100,000 new files each | all applied in 58 s, with a server's peak at 1.95 GiB | 3 GiB |
| | a bystander's `fsync` meanwhile | p99 1.10× calm | 2× |
| `import` | the base, on 24 cores | 0.88–1.08 s: 1.34–1.41× parallel `tar \| zstd` | no slower: missed |
| `density` (two runs) | 1,000 idle mounts of 4,000 files | 119–133 MiB in the daemon, and 6 MiB each in the kernel | 1 GiB |
| | a resume beside them, over one beside 10 | 0.89–0.95× | no slower |
| | 3,200 mounts, with no ceiling found | 182 MiB; a resume takes 0.86× | |
| `fairness` | `fsync` beside a session that writes without pause | p50 1.04× calm, p99 1.15× | |

These are from a small machine, at commit `93a0303` or before:

| benchmark | measures | result | goal |
|---|---|---|---|
| `cost` | a step: 17 sessions write 50 MB each, and one is merged | 322–382 PUTs and 49–60 GETs: $1,630–1,930 for a million steps | |
| (one run) | stored for each fork; stored over live bytes after GC | 169 bytes; 1.00 | 1 KB; 1.5 |
| (one run) | reads of a hot base that reach the store | 0.03% | 0.1% |
| `growth` (one run) | a million entries in a directory; 2 million files; a 16 GiB file | 76 s, 116 s and 30 s, in at most 1.3 GiB | linear |

In `growth`, the quarters of the large file took 3, 7, 10 and 10 s. Prices are $0.005 for 1,000
PUTs or listings, and $0.0004 for 1,000 GETs.

## Beside work on trees

One server runs on 4 cores of the shared machine, whose load average was 60 to 190. For 15 s under
each load, a session writes 4 KiB and calls `fsync` about 300 times. The loads use a base of 100,000
small files and one of 64 MiB. They run one after another on the same server, so its peak includes
the caches that the earlier ones filled. A range covers two to four runs, and 0.1.0 had one. This
is not a `bench`.

| load | p50 | p99 | server's peak | 0.1.0's p99 and peak |
|---|---|---|---|---|
| none | 36–38 ms | 101–116 ms | 0.2 GiB | 96 ms, 0.1 GiB |
| 16 `diff` | 35–39 ms | 96–162 ms | 0.4 GiB | 377 ms, 3.5 GiB |
| 16 `diff -p` | 37–38 ms | 97–100 ms | 0.6 GiB | 427 ms, 3.4 GiB |
| 16 tar exports | 37–39 ms | 89–163 ms | 0.5 GiB | 329 ms, 2.4 GiB |
| 8 tar imports | 35–42 ms | 97–177 ms | 1.3–1.6 GiB | 388 ms, 1.6 GiB |
| 64 `cat` of the large file | 34–40 ms | 97–320 ms | 0.5–1.4 GiB | 1,132 ms, 1.8 GiB |
| 8 `check` | 34–38 ms | 108–230 ms | 0.5–1.4 GiB | 776 ms, 3.2 GiB |
| 200 `cat` whose replies are never read | 36 ms | 131–140 ms | 1.3–1.5 GiB | |

The worst `cat` and `check` figures are from one run, at a load average over 160, and miss the goal
of twice the calm p99. The work itself gets half of the cores: none of the 64 `cat` commands ended
within the 15 s, where 0.1.0 ended them all.

| one at a time, one run | server's CPU | 0.1.0's |
|---|---|---|
| `diff` of 100,000 and of 500,000 new files | 0.8 s and 3.7 s | over 38 s; refused |
| `diff` of 4,000 nested directories | 0.2 s | over 39 s |
| `diff` after touching a file of 8,000 names and 8,000 extents | under 0.1 s | 26 s |

## Overload

`bench overload` has 128 readers on four wiped hosts read 1 GiB, or 64 sessions save 512 MiB,
under one limit of the store at a time. A bystander's commits count as useful requests, and are
about 10 points of the third row and 6 of the fourth, so the readers alone miss the goal in both. These are two runs on the shared machine, at
commit `e558940`.

| limit | useful share (goal 80%) | a bystander's p99 (1 s) | normal again after (5 s) |
|---|---|---|---|
| 50 MB/s, reads | 98–99% | 0.10–0.11 s | 0.4 s |
| 50 MB/s, uploads | 92% | 0.10–0.13 s | 0.3–0.4 s |
| 100 requests a second | 87–88% | 0.24–0.30 s | 1.6–1.7 s |
| 8 connections | 77%: missed | 0.49–0.50 s | 1.6–2.8 s |

## Levelling off

Under steady churn (`bench cost --scale small --steps 1000`, two runs on the shared machine), stored
bytes swing up to 2.3 GB as collection comes and goes. Their floor stays at 86–100 MB in every quarter.
The two servers together hold 181–216 MB, and their last quarter is within 6% of their second.

An hour's soak at commit `aca5e1d`, on six cores of the shared machine, met
2,169 faults and passed. These are its levels, for the host and the server that are never restarted:

| quarter | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| host: MiB; descriptors; threads | 109; 26; 40 | 118; 24; 39 | 128; 25; 45 | 126; 26; 35 |
| host: mounts; cache in MiB | 2; 127 | 1; 127 | 1; 126 | 1; 127 |
| server: MiB; descriptors; threads | 150; 54; 30 | 159; 74; 29 | 149; 33; 28 | 156; 69; 25 |
| stored MiB | 73 | 66 | 65 | 68 |

In [two other hours](soak.md#whole-hours-with-jemalloc) the host's memory was still rising, by 6 to 13 MiB a quarter.

## Coding tools

`bench tools --juicefs redis://…` works on Django, Lua, ripgrep, and ESLint with webpack. Each figure
is wall time over ext4's, in a fresh fork and then again. An episode is three turns of search, read,
edit, build, test, diff and commit, in which only forklog syncs after each step.

JuiceFS 1.4.2 has the same store, Redis on loopback, caches that never expire, and `--writeback`, so
it waits for no upload. The goals are 1.3× for the episode. For each tool they are 3×, and either
half of JuiceFS's time or 1.3×. **Bold** figures miss one.

Episodes (`--only episode`) on the large machine, at commit `aca5e1d`. The worst figures for 13 and 40
are from a run whose cores were contended.

| at once | ext4, s | overlayfs | forklog | forklog's syncs, s |
|---|---|---|---|---|
| 1 | 6.1–6.6 | 1.16–1.19 | **1.30–1.34** | 0.65–0.70 |
| 13 | 8.0–8.5 | 1.13–1.15 | **1.27–1.80** | 0.92–1.00 |
| 40 | 11.9–14.8 | 1.03–1.18 | **1.56–1.83** | 1.00–1.12 |

Beside JuiceFS on the large machine, as medians of one run's three rounds (`cargo build`: the better of two):

| | ext4, s | overlayfs | JuiceFS | forklog | JuiceFS again | forklog again |
|---|---|---|---|---|---|---|
| `git status` | 0.070 | 1.44 | 38 | 1.8 | 8.3 | 0.90 |
| `git checkout` | 0.45 | 1.01 | 18 | 1.9 | 18 | 2.2 |
| `grep -r` | 0.28 | 1.47 | 33 | **4.5** | 11 | 1.9 |
| Python imports | 0.62 | 1.26 | 3.2 | **1.7** | 1.5 | **1.4** |
| pytest | 10.8 | 0.94 | 0.99 | 0.92 | 1.10 | 1.12 |
| `make` | 1.3 | 1.01 | 1.19 | 1.08 | 1.18 | 1.06 |
| `cargo build` | 9.6 | 1.01 | 1.09 | 1.06 | 1.09 | 0.99 |
| `npm ci` | 5.3 | 0.92 | 1.9 | 0.80 | 2.0 | 0.91 |
| episode | 5.8 | 1.17 | 5.5 | **1.40** | | |

On the shared machine, one round, in which the large file's first read comes from the store:

| | ext4, s | overlayfs | JuiceFS | forklog | JuiceFS again | forklog again |
|---|---|---|---|---|---|---|
| `pip install` | 5.0 | 1.32 | 5.5 | 1.20 | 4.5 | 1.03 |
| `tar x` | 0.31 | 1.35 | 93 | **3.0** | 96 | **3.2** |
| 100,000 small appends | 0.14 | 1.32 | 42 | **7.0** | 36 | **5.0** |
| writing 1 GiB | 0.26 | 0.85 | 3.6 | **4.8** | 3.2 | **4.8** |
| reading 1 GiB | 0.12 | 0.99 | 4.6 | **9.3** | 2.7 | **2.4** |

The large machine's cores were contended in the run beside JuiceFS. Three earlier runs found it quiet,
and had no other side. They give the spread, and what its kernel's dearer context switch costs:

| fresh fork | `git status` | `git checkout` | `grep -r` | `tar x` | appends | write 1 GiB | read 1 GiB |
|---|---|---|---|---|---|---|---|
| forklog | 1.4–2.3 | 2.1–2.3 | 2.6–2.7 | **4.8–5.3** | **7.9–9.3** | **5.2–5.5** | **3.9–4.5** |

- A host's first session on a base has no spare mount, and its
  `git status` takes 8 to 11×.
- A call that changes something crosses to the host and back, in 9 µs on Linux 7.3 and 19 µs on 6.18.
  About a sixth of that is forklog's code. With no idle core it costs more.
- A large write is copied three more times than on ext4, and slowed to the store's pace after 256 MiB.

## Python

`python/benchmarks/storm.py` runs 64 children on 4 hosts, in 15 alternating rounds. In three runs on
the shared machine, p99 fork-to-ready through the Python client was 3% and 7% longer than through the
Rust client, and once 4% shorter. The goal is 10%. A small call takes 0.23–0.26 ms, where bare HTTP
takes 0.07–0.08 ms.

## 3,000 hosts, extrapolated

Worked out from the figures above, for 40,000 live sessions, 133 new ones a second that each write
50 MB (30 MB compressed), and storms of 80,000. None of this was run.

| | |
|---|---|
| servers | Four to eight with 8 cores, and 32 shards |
| into the store | 4 GB/s, or 11 Mbit/s from each host |
| PUTs | About 21 for each session, so 2,800 a second. Busy shards add up to 1,000 a second |
| dollars | About $1,200 a day for those PUTs, up to $430 for the shards', and storage |
| a storm, for each host | Up to 0.8 GB of its 27 parents' data: 0.65 s of a 10 Gbit/s link. About 20 CPU-seconds if warm |
| a storm, for the store | Each parent's data about once: up to 150 GB |
