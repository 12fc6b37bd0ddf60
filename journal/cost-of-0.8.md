# What release 0.8 costs and gains in a rollout

`ab8ae9a4` (release 0.7) and `f30814a3` ran in turn, three times each, on an idle machine with 32 cores of an AMD EPYC. They were release builds, with runc and the `s3` profile. Every answer was right.

```sh
scripts/rollout-tasks DIR python
forklog bench rollout --scale full --tasks DIR --python PYTHON --case warm [--sessions overlay,fuse,open]
```

Cells are in the order of the runs, for 32 children. The rival's are from the runs of 0.7, and beside 0.8 they were much the same: 598 to 914 for ready, and 2,139 to 2,464 for the episode.

| | ready, p50 ms | p99 | the episode, p50 ms | CPU-s a child | MB a child |
|---|---|---|---|---|---|
| overlayfs, with no container | 588, 707, 623 | 681, 780, 736 | 2,148, 2,372, 2,201 | 2.1–2.3 | 22–29 |
| warm: 0.7 | 292, 371, 334 | 312, 407, 400 | 3,574, 3,954, 3,271 | 2.8–3.1 | 161–166 |
| 0.8, open sessions | 402, 405, 410 | 449, 420, 461 | 3,869, 3,557, 3,554 | 3.0–3.2 | 158–164 |
| 0.8, sealed on FUSE | 408, 427, 414 | 462, 449, 478 | 3,924, 3,969, 3,390 | 3.0–3.3 | 159–163 |
| 0.8, on an overlay | 283, 289, 329 | 332, 405, 365 | 2,439, 2,369, 2,504 | 1.8–2.0 | 45–51 |
| cold: 0.7 | 383, 396, 385 | 403, 424, 399 | 4,593, 3,829, 3,949 | 3.1–3.8 | 178–184 |
| 0.8, on an overlay | 787, 790, 651 | 816, 827, 701 | 3,885, 4,485, 3,607 | 2.4–2.6 | 79–92 |

Over the rival of its own run, a warm overlay is ready in 0.42, 0.50 and 0.46 of the time at p99, and its episode takes 1.06, 1.01 and 1.05. On FUSE those are 0.59, 0.54 and 0.80, and 1.66, 1.61 and 1.53.

Three results are worse than we expected, and none is explained yet.

- **On FUSE, which is the default, a child is ready about 80 ms later than in 0.7.** The comparison may be unfair, since the benchmark itself has changed, and FUSE's storm follows the overlay's on the same hosts. Running it first would tell.
- **A cold overlay takes twice as long to be ready as cold FUSE did.**
- **A child on an overlay holds 45 to 51 MB,** where [an earlier commit](overlay-speed.md#the-cases) held 24 with crun. We suspect the spare containers, which came in between.
