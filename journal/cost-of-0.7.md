# What release 0.7 costs

Release 0.6 (`039e9ac4`) and a commit with most of 0.7's fixes to saves, leases and merges (`058a0511`) ran in turn, three
times each, as release builds. That commit lacks the later fixes to time limits, containers and builds. No fix was timed by
itself, and nothing was tuned.

The virtual machine ran nothing else, and had 32 cores of an AMD EPYC and 128 GiB. The store was the stand-in with its `s3`
profile. There was no warm-up. Cells are in the order of the runs, and every run exited 0.

## A rollout

```sh
scripts/rollout-tasks DIR python
forklog bench rollout --scale full --tasks DIR --python PYTHON --case warm
```

| warm, in ms | 0.6 | with the fixes |
|---|---|---|
| ready, p99 | 366, 457, 376 | 337, 430, 388 |
| the episode, p50 | 4,004, 4,130, 3,954 | 3,343, 4,481, 4,050 |
| the episode, p99 | 4,243, 4,791, 4,435 | 4,129, 4,554, 4,436 |
| its syncs, p50/p99 | 353/502, 301/415, 305/386 | 304/462, 530/856, 304/377 |
| the whole run's CPU, in s | 866, 792, 800 | 760, 795, 799 |

The ranges overlap, so three runs show no cost. The second run with the fixes had the slowest syncs and the slowest median
episode of all six, and why is not known. This benchmark does not use the adapters, whose `fsync` now waits.
