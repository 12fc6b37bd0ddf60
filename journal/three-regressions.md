# Three results that looked like regressions

[The first look at release 0.8](cost-of-0.8.md) left three results unexplained. Two came from the benchmark, and the third is a price that we chose to go on paying.

[`ready_parts.py`](experiments/ready_parts.py) plays the same storm on any release, with runc and the `s3` profile. The builds were `ab8ae9a4` and `23e172b5`, on 8 cores of an AMD EPYC that had a load of 45 to 110. The cluster had cgroups of its own with a large share, so its CPU, its memory and its counts are sound, and its times are rough.

## A child on FUSE seemed 80 ms later than in 0.7

We had three guesses.

| guess | test | verdict |
|---|---|---|
| The benchmark's *ready* now includes the save, and in 0.7 it did not. | the same build with and without `sync` | It is true, but `git status` saves nothing, and the difference is 4 ms or less. |
| A container's new start, on an empty root, is slower when no spare is there. | both releases, with `--spare-containers 0` | No: see the tables. |
| FUSE's storm followed the overlay's, whose spares it cannot use. | each kind of session alone, on 32 idle cores | Alone, FUSE is [125 ms sooner](cost-of-0.8.md) than 0.7. |

| ms from the `spawn`'s answer until ready, the least and the median of 16 storms | 0.7 | 0.8 with no spares | the same, with `sync` |
|---|---|---|---|
| one child | 127, 150 | 103, 126 | 112, 130 |
| eight children, one for each core | 131, 168 | 129, 166 | 147, 164 |

| for each lease, from its start to its pause, by `perf stat` | 0.7 | 0.8 with no spares |
|---|---|---|
| calls that make, move or remove a mount | 123 | 79 |
| processes and threads started | 43 | 32 |
| cgroups made, and joined | 11, 11 | 11, 11 |
| requests to FUSE | 326 | 328 |
| page faults | 6,290 | 4,280 |
| context switches | 1,730 | 1,610 |
| all system calls | 7,380 | 8,200 |

The missing spares explain why 0.8 was no faster in that run, and not why it was slower. For the rest, 0.7 was lucky: its three storms had taken 292 to 371 ms, and nine more took 322 to 437, which covers the 402 to 427 of 0.8. **A warm storm of 32 with no spares was not timed again on 32 idle cores,** so a loss of some tens of milliseconds there is not ruled out.

## A child on an overlay seemed to hold 45 to 51 MB

We suspected the spares, and were wrong. By the cluster's cgroup, three warm storms of 32 whole episodes took **18.6 to 19.6 MB** for each child, with the spares that were made meanwhile. Of that, 14.6 is the kernel's own memory, 2.1 is page cache, and the rest is anonymous.

The clue was that FUSE had grown as much, from 131 MB to 160, and so had release 0.7, which has no spares. What had changed was the cores, from 8 to 32. The benchmark took `MemTotal` less `MemFree`, and `MemFree` leaves out the free pages that each core keeps on a list of its own. Here such a list may grow to 346 MB. When one process gave back 400 MB, `MemFree` rose by 58 and the lists by 298. The benchmark reads its figure just as 32 Pythons have ended. The rival probably escaped because its own count began with the lists still full.

The benchmark now counts those lists as free. Every earlier figure of a child's memory has this error, and it grows with the cores.

## A cold overlay is ready later than cold FUSE

With `true` for a command the two are level, at 209 and 195 ms after the `spawn`. So the survey of the base, which we had suspected, costs what FUSE's own first reads do. The time is in `git status`. [A trace of the lower](experiments/cold-overlay-switches.patch) shows one cold host with four children:

| ms after the fork | |
|---|---|
| 50 to 160 | The base is surveyed, and the delta worked out. |
| 160 to 325 | The containers start, and [the fill](overlay-layers.md#the-first-storm) begins to list the project. |
| 325 to 385 | Git asks its hook. |
| **385 to 625** | Git walks the directories that the parent has changed. That is 1,085 lookups, nearly all one after another. |
| until 530, and then until 650 | The fill makes 6,400 requests for listings, and then 6,100 reads, from three threads. |

Two things make that walk slow. A listing of a merged directory [looks up every name in it](overlay-speed.md#what-is-left), and each is a round trip the first time for each delta. FUSE needs 328 requests for a child's whole life. And the lower has one thread, at which each of those lookups queues behind the fill. On the parent's host, which had no fill to do, the walk took 107 ms.

| the cold host, ms from the `spawn`'s answer until ready, four storms each | |
|---|---|
| FUSE | 274, 290, 218, 226 |
| the overlay | 572, 436, 490, 552 |
| … with no fill | 508, 360, 380, 347 |
| … that holds no followers | 757, 434, 485, 528 |
| … with neither | 421, 435, 409, 401 |

The trace had first pointed at the followers, since three of the four gits were held for 20 ms again and again. But one always runs, and the walk goes at its pace. So the fill costs about 130 ms, and the lookups about as much. A cold storm also has no spares, which the warm one beside it has.

| cure | verdict |
|---|---|
| Begin the fill later, or have it give way to programs. | The fill halves the search that follows, from 2 s to 1, and a search is a program too. We would pay a second for 130 ms. |
| Have the delta's listing name the base's files too, so that they need no lookup. | It would spare the lookups of files, and not those of directories. It changes the layer in which overlayfs finds a file, so it needs all the checks of hard links and origins again. Not built. |
| Start the container while the base is surveyed. | It might gain up to 100 ms under runc, on FUSE too. But a host that is cut off from the store would then start containers for nothing at each retry. Not built. |

Nothing was changed. On 32 idle cores a cold overlay is ready after 573 to 700 ms, and cold FUSE after 424 to 447.

## Seen on the way

A host fetches [the rest of a base](working-sets.md#on-sixteen-machines) once no read has missed for 3 s. In two runs that seems to have fallen into the second storm, which took 30 to 40 MB of page cache for each child and about twice the CPU. A benchmark's first warm storm can so be its worst.
