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

## 3,000 hosts that start at once

**This was a regression, and [has since been explained and fixed](bugs/fleet-start-collapses.md).** 0.6 and `f307e266` ran in turn on the same kind of machine, twice each, with no
warm-up. A third pair was left out for lack of time.

```sh
timeout -k 3 260 forklog bench recovery --scale full --server-cores 12 --faults restart --packs 0
```

| | 0.6 | `f307e266` |
|---|---|---|
| starting 120,000 sessions | 36.8, 36.9 s | **not finished after 260 s, both times** |
| sync p99 in calm | 193, 172 ms | no figure |
| normal again after every server restarts (goal 10 s) | 21, 19 s | no figure |

In both runs of `f307e266`, all 3,000 simulated hosts said that they could not use the store, and thousands of heartbeats failed
because the write of a proof failed or got no answer. The machine waited 5 s for its processors in the first of them, and
863 s in the second. Earlier, 0.6 had been normal again after 28, 20 and 20 s, and `e9a370ca` once after 23 s. Code close
to `f307e266` had finished none of three runs: one took 88 s to start its sessions and ended with "server-0 is not ready
after 30s", and two met a limit of 340 s.

The cause is not established. Since 0.6, a host's first proof makes two hedged writes at once in place of one, and a host
whose periodic read fails adds trial writes of its own. The simulated hosts share one process and one stand-in, so real hosts on S3
may fare differently. What signs of life cost when 3,000 hosts lose their servers is thus not measured for this commit.
