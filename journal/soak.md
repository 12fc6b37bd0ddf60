# The soak

## The problem

Memory, descriptors, threads, mounts, caches and stored bytes must level off under steady rollouts
with faults. The checker's ordinary run cannot show that: every process is killed within a minute,
the default caches never fill, and scenes that a fault interrupts leave their sessions behind.

So the soak never restarts one host and one server, sets caches that fill in a minute, and has
workers clear away what they left and turn families over. It is the same run otherwise, so the
promises are checked for that hour too.

## The rule

| rule | why not, or why |
|---|---|
| The slope of a fitted line | Warm-up tilts it, and one burst moves it. Not built. |
| The end against the peak | A slow leak passes beneath one early spike. Not built. |
| The last quarter's median against the second's, with 10% and a fixed slack | Leaves out warm-up and bursts. In an hour it catches a leak of about 100 MiB from a process of 300. Chosen. |

The rule was fixed before the first run, and the first two showed it wrong in three places.

- **Objects can never level off.** Each change of leader leaves a fence of 46 bytes, which must stay:
  665 of about 1,100 objects after half an hour. The bucket is now listed, and fences are counted apart.
- **A server's descriptors swing between 18 and 559**, as idle connections to the store pile up and
  are dropped. Their medians were 203, 149, 277 and 274, while the floor stayed near 20. The floor is
  now judged, which shows a smaller leak than the median did, and the peak may not double.
- **A node that restarts has no level.** One server's medians were 246, 846, 409 and 211 MiB, by the
  age of its process. It is now held to its earlier peak and floor, which still shows growth that it
  reads back from the store. That is looser than medians: only the two lasting nodes can show a leak.

## What it found

| finding | outcome |
|---|---|
| Transparent huge pages were 555 of a host's 850 MiB, and 1.7 of the stand-in's 1.9 GiB. | Nodes run without them. The host now holds about 300 MiB. |
| Exports as archives took a server from 350 MiB and 22 threads to between 600 and 1,280 MiB and 80 threads. Sixty exports of 3 MiB in a row added 240 MiB and 25 threads. | Gone since chunks are decoded in place: the same exports add 58 MiB and no thread, and 120 more add nothing. |

## Runs

Three hosts, two servers and six workers, on six cores of a shared machine. Figures are levels by quarter.

An hour at `4ac73bc`, before the SDK was in the checker, met 1,739 faults and 161,039 calls. The
machine's disk was full for some seconds in its 33rd minute. That failed seven exports, ended the
store's faults and the audit, and left six minutes unsampled, so it is no pass. No other check broke.

| | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| the lasting host, MiB | 838 | 707 | 745 | 765 |
| its descriptors, threads and mounts | 33, 47, 2 | 35, 39, 2 | 34, 39, 2 | 35, 40, 2 |
| the lasting server, MiB | 348 | 360 | 420 | 446 |
| stored, MiB | 90 | 92 | 89 | 89 |

44 minutes at `c96e4bc` met 1,631 faults and 146,664 calls, and kept every promise. **It fails the rule
on the lasting host's memory**. Fifteen minutes at `c552204` rose alike: 222,
249, 258 and 282 MiB.

| | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| the lasting host, MiB | 278 | 311 | 319 | 360 |
| its descriptors, threads and mounts | 26, 47, 1 | 24, 47, 2 | 24, 49, 2 | 26, 52, 2 |
| the lasting server, MiB, before exports were made lean | 721 | 1,087 | 948 | 979 |
| its descriptors | 41 | 54 | 31 | 67 |
| stored, MiB; objects | 76; 404 | 65; 411 | 59; 418 | 59; 438 |

A server's floor of descriptors still moves by about 30 with no trend, which failed the 15-minute run.

## The host's memory was the allocator's

A build with a counting allocator showed 32 to 42 MiB of live data in a host that held 165 to 290.
Three soaks then ran side by side, for a quarter of an hour. Resident MiB, from the second minute on:

| allocator | the lasting host | the lasting server |
|---|---|---|
| mimalloc | 234–279, rising | 346–553, rising |
| mimalloc, returning freed pages at once | 152–188, rising | 137–222 |
| **jemalloc, with its background thread** | 87–118 | 93–176 |

We had kept mimalloc that same day, after [measuring servers](server-memory.md#the-allocator) in a
workload with no faults and steady threads. In two alternating runs on 8 cores, jemalloc was no slower
at `tar x`, at writing and reading 1 GiB, or in a small storm. Its price is that building needs `make`.

## Whole hours with jemalloc

| commit, seed | faults | calls | the lasting host, MiB by quarter | the lasting server | verdict |
|---|---|---|---|---|---|
| `6585b52`, 108 | 2,186 | 233,978 | 121, 127, 134, 145 | 143, 158, 147, 166 | Failed: a deposed leader's [`gc` reported damage](garbage-collection.md#checks). |
| `1af81f3`, 108 | 2,182 | 202,386 | 111, 122, 135, 141 | 140, 151, 160, 155 | Failed twice, as below. |
| `aca5e1d`, 111 | 2,169 | 171,534 | 109, 118, 128, 126 | 150, 159, 149, 156 | Passed. It ran beside the last, so it had the zombie's fault and did not meet it. |

- **A zombie reported damage.** A host woke from 90 s of freeze, missed a pack that had been collected
  since its lease was lost, and gave `EIO`. It then took a write, in the 40 ms before it learned that it
  was fenced. Nothing wrong was saved or read. It is the leader's fault over again, and we should have
  looked for it in hosts when we fixed that one. A mount now confirms its lease before it reports damage.
- **A wiped host's cache "grew"**, from 92 to 127 MiB, under a limit of 128. Its level depends on when it
  was last wiped. The rule looks wrong for that host, and has not been changed.

The lasting host passes the rule, but in the first two hours rose by 6 to 13 MiB in every quarter, and a 20-minute run with the
heap profiler on failed it (99 to 125 MiB). In that run the live heap stayed at 40 to 49 MiB with no
trend, so we suspect fragmentation. Only a run of several hours would show whether it stops.

## What a lease leaves behind

A later run of steady churn seemed to leave 1.5 KB in a host for each lease. So we counted the live heap
by size while 20,000 leases went through one host with 16 MiB caches, each forked, written, paused and deleted.

| leases | 1,000 | 8,000 to 16,000 | 17,000 | 20,000 |
|---|---|---|---|---|
| live heap, MB | 18.3 | rising by 0.2 KB a lease | 22.2 | 22.2 |
| resident MiB | 119 | 144–174 | 158 | 163 |

What grew was the table of how leases ended, which keeps the last 16,384. The resident size is mostly not
live heap, and moves by 15 MiB either way. With the default disk cache, its index adds about 200 bytes
for each block until the disk's share is full.

With two hosts and a git command in every second lease, the heap grew by 0.3 KB a lease over 18,000 leases,
about half of it in that same table, and the resident size stayed at 118 to 123 MiB from 6,000 on. That run ended just
after the table filled, so it does not show the heap levelling off.

## A later half hour (open)

A soak of 28 minutes with a development build, on a machine at a load of over 100, met 1,142 faults and 59,822 calls. The lasting host's levels were 75, 104, 113 and 119 MiB, so it still rose, by less in each quarter. That passes the rule, and shows neither a leak nor an end. No fix was tried, and there is no expected failure, since no run short enough for CI tells the two apart.

The run failed on directories for mounts, because it counted [tombstones](bugs/zombie-remakes-its-path.md). It now leaves links out. It also flagged the cache of a host that had been wiped, and 4 of 42 calls on lapsed leases: each a `get` that was `fenced` with no position.

## An hour with fewer arenas

Two hosts ran side by side on 32 cores, with a development build, caches of 16 MiB and no faults or containers. Each had 22,648 leases that read and wrote five files. Mean anonymous MiB:

| jemalloc's arenas | by quarter of an hour | at the end |
|---|---|---|
| four for each core, its default | 96, 105, 115, 116 | 116 |
| four in all | 71, 80, 87, 87 | 86 |

Both rise by 7 to 10 MiB a quarter, as the soaks did, and both stop in the third, which is when the table of ended leases reaches its 16,384. So the arenas explain 28 MiB of the level, and not the growth. That is only a quarter of an hour of flatness, and says nothing of faults.

`_RJEM_MALLOC_CONF=narenas:4` did not slow the servers in one full `bench recovery`. It is not the default, because its cost for a host's bulk writes was not measured.
