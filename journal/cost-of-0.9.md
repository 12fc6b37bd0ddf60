# What the fixes of 0.9 cost

We timed `fe71cf48` (0.8) and `1e343cd1` in turn, as release builds on an idle machine of 32 cores, three times each after a warm-up. The store was the stand-in with the latency of S3. Each cell has the three runs in order, in milliseconds.

| | 0.8 | 0.9 |
|---|---|---|
| a move with one unsaved file, by the command line, median of 5 | 67, 51, 69 | **182, 157, 173** |
| `import --no-share` of 18,769 files, 300 MiB | 1,054, 1,181, 1,077 | 1,040, 966, 1,206 |
| the same of `docs` | 265, 248, 376 | 229, 257, 304 |
| `put` of `crates` | 1,338, 1,320, 1,200 | 1,363, 1,487, 1,354 |
| `bench turn`, p50: HTTP on a busy shard | 307, 262, 256 | 220, 213, 306 |
| the command line | 57, 97, 68 | 71, 44, 74 |
| Python, idle | 55, 38, 49 | 51, 47, 41 |
| Python, busy | 283, 373, 277 | 293, 250, 268 |
| `bench exec`, CPU: a resume | 85, 91, 95 | 88, 96, 74 |
| a container's first command | 19, 19, 15 | 18, 16, 13 |
| a later one | 13, 14, 14 | 13, 12, 12 |
| `bench merge`, p50: in turn | 143, 116, 126 | 130, 120, 140 |
| at once | 340, 364, 265 | 406, 371, 366 |

**A move takes two and a half times as long,** since it is three commits in a row where it was one. That is the price of [keeping every write](moves-decided-by-the-cluster.md).

`put` of a tree and sixteen merges at once were slower in every run, by about 3% and 9% at the median. We did not look for the causes. A draft now takes a link as well as a rename. The other ranges overlap, and the benchmarks ran at their small scale, where a difference of a fifth would not show.

We did not time the rollout step, a failover, overlays, E2B, a sealed container that has a network, or merges after one that left something behind.

## After the second round of fixes

The same comparison ran again with `e6b40435`, which lacks only the queue's new policy and the last few fixes. [That policy](one-rule-for-the-queue.md) has its own figures.

| | 0.8 | 0.9 |
|---|---|---|
| a move, median of 5 | 72, 63, 75 | **145, 148, 148** |
| `import --no-share` of the large tree | 1,107, 1,143, 1,037 | 1,125, 1,082, 1,052 |
| its `export` | 1,162, 1,194, 1,277 | 1,224, 1,250, 1,173 |
| `import` of `docs` | 204, 262, 263 | **293, 283, 268** |
| `cp -r` of `crates` into a mount | 492, 519, 443 | 588, 441, 486 |
| `put` of `crates` | 1,361, 1,497, 1,330 | 1,679, 1,405, 1,375 |
| `get` of 200 MiB | 851, 989, 864 | 920, 904, 894 |
| `bench turn`, p50: HTTP on a busy shard | 330, 306, 251 | 237, 213, 217 |
| the command line | 72, 77, 60 | 60, 56, 61 |
| Python, idle | 74, 76, 66 | 49, 59, 64 |
| Python, busy | 221, 229, 241 | 224, 182, 287 |
| `bench exec`, CPU of a first `enter` | 34, 43, 34 | 41, 39, 40 |
| `bench merge`, p50, cold | 143, 122, 121 | 124, 136, 132 |

A move that stores its hold is no slower than one that did not. The small import was slower in each run, but not in the warm-up (291 against 243) or in the first comparison, so we take that for chance.

A third comparison, with `1ab670ed`, had the queue's policy too:

| | 0.8 | 0.9 |
|---|---|---|
| `bench exec`, CPU: a resume | 94, 89, 95 | 103, 94, 100 |
| a container's first command | 16, 19, 20 | 15, 15, 24 |
| a later one | 14, 13, 14 | 14, 15, 14 |
| `bench spawn`, p50: a small change | 49, 49, 47 | **53, 50, 56** |
| a change of 1 MB | 106, 99, 103 | 103, 100, 100 |

The small spawn was slower in each run, by 4 ms at the median, and the bare PUTs beside it by 2. We did not look for the cause. `bench rollout` has not been compared.

## Costs that are no times

- Once a host has had an overlay, every system call on its machine takes [60 to 130 ns more](overlay-unmarked-calls.md).
- In [seeded stories](merges-at-second-hand.md) that are rich in removals, 13% of pulls into an ancestor conflict, where 4% did.
- Containers get three quarters of a small machine's memory, and under gVisor have no FIFOs or asynchronous I/O.
- A shard with a long tail [opens only once that is folded](bugs/a-takeover-waits-for-checkpoints.md).

## The checks of these fixes

Seven testers who had written none of the code ran the real programs. Three began on 0.8, and found 26 bugs that no list had, and scripted three that one did. Four then read the fixes and tried to break them, and made 31 finds. At least half of those were faults that a fix had brought, among them the loss of a session in mid-move. So nearly every large fix was wrong or incomplete in its first form, although its script and its tests passed. The rule for merges took three rounds. The mends of the last three testers' finds have had no tester of their own.

In the second round, three testers began on `8ee1c00a` and made 14 finds. Four more tried that round's fixes, and made 32, of which 14 were faults that a fix had brought. One of those lost work in a merge, and it came from the mend of another tester's find. The last mends have again had no tester.

The scripts of earlier releases ran on `8ee1c00a`, at loads of up to 270: 614 of 631 exited 0. That leaves out the queue's, which were known to fail. Of the 17 others, two showed merges' bugs that were still open, and one a promise that 0.8 withdrew. The other 14 could not run: they lacked an old program or the network, no longer fit the product, or ran out of time.

`checker.releases` upgraded a store of 0.8 with 95 states and 14 merges, and found nothing lost.
