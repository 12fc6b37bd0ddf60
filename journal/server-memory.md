# A server's memory under steady churn

## The problem

In `forklog bench cost`, live data stays the same size from step to step, but the two servers' memory
rose from 280 to 483 MB over 350 steps. Reading every table for a bound had
[found nothing](late-review.md#a-servers-memory).

## What grew

A build with a counting allocator logged the live heap by size class beside the resident size. On the
server that led the family, over 300 steps:

| | start | end |
|---|---|---|
| live, 32 to 64 KiB: tree nodes | 1 MB | 97 MB |
| live, 1 to 2 MiB: blocks of packs | 0 | 36 MB |
| live, everything else | 7 MB | 29 MB, mostly passing |
| resident but not live | 119 MB | 249 MB |

So there were two causes. The caches were filling with garbage: merges and the collector read the nodes
of every child, the packs were deleted a minute later, and the nodes stayed until a cache of 1 GiB
needed room. And the allocator held more than the program did.

We had ruled the caches out, because cutting them to 16 MiB did not lower the resident size. Over 100
steps they hold only some 45 MB, which the allocator's share hid.

## The caches

| option | verdict |
|---|---|
| leave it, since it is bounded | It would level off only after some thousands of steps, with most of a gigabyte holding nothing of use. |
| a smaller default | A shard with millions of sessions needs the room. |
| drop what has not been read lately | An idle server would start cold, and live nodes would be fetched again by every pass. |
| drop a pack's chunks when it is deleted or rewritten (chosen) | Costs no hit. GETs stayed at 7 a step. |

Chunks are cached by hash, so finding those of a pack is a scan. Deleted packs gather until there is one
for every 256 cached items. The live heap now stays between 8 and 25 MB, and passes 40 during a sweep.

A server that read another shard's packs is not told of their deletion. Those leave as from any cache.

## The allocator

mimalloc gives each thread its own pages for each size, and asks for huge pages under them. Both
servers' resident MB, over the last 50 of 400 steps, with 24 threads each; one run of each:

| | MB |
|---|---|
| before the caches were fixed, at step 300 and rising | 451 |
| the allocator's defaults | 298 |
| no huge pages (chosen) | 226 |
| that, and freed pages returned at once | 177 |
| no huge pages, and each thread tidies its heap when it goes idle | 160 |

All four of the later rows level off. The last two save little more, and need either a system call for
each freed page or unsafe calls into the allocator, so we did not time them.

Huge pages are switched off for every node, with `prctl`, which also holds where the kernel's setting is
`always`. Alternating runs on a busy shared machine, where CPU time says more than latency does:

| | runs of each | peak MiB, with and without | CPU seconds, with and without |
|---|---|---|---|
| hosts in `bench sync` | 3 | 593–670, 316–347 | 1.9–2.8, 2.1 |
| hosts in a small warm `bench storm` | 3 | 423–442, 161–170 | 6.5–6.9, 7.1–7.4 |
| servers in `bench scale --scale full` | 2 | 1,739–1,847, 1,492–1,502 | 48–59, 53–65 |

The price is 5 to 10% more CPU in a storm, and no latency in these runs showed it. The soak
[later replaced mimalloc](soak.md#the-hosts-memory-was-the-allocators) altogether.

## Showing that it is flat

From 1,000 steps, `bench cost` has a goal for memory and one for stored bytes. The second was first a
ratio of means, and a run of 1,200 steps missed it at 1.16 with nothing leaking: the quarters' means were
1,048, 925, 1,006 and 1,074 MB, but their floors were 99, 90, 92 and 112. Garbage piles up for a fixed
time between passes, so the mean follows the speed of the machine. The goal is now on the floor.

| `forklog bench cost` | floor of stored MB, by quarter | servers' mean resident MB, by quarter |
|---|---|---|
| `--steps 1200 --seed 22` | 99, 90, 92, 112 | 221, 246, 239, 240 |
| `--steps 1000 --seed 23` | 99, 95, 86, 100 | 181, 189, 187, 200 |
| `--steps 1000 --seed 24` | 93, 94, 94, 96 | 192, 206, 211, 216 |

The last two runs came after the goal was changed. Their memory still rose 5 to 6% from the second quarter
to the last, about 0.02 MB a step where it had been 0.6. We did not count the live heap in those runs.

What does grow is a session's keys and paused leases, by [about 60 bytes a call](../docs/clean-up.md#what-is-kept),
until the session is deleted.
