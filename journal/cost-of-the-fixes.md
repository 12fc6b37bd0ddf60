# What the fixes cost a rollout

`9e01e68` and `b83897e` ran in turn, three times each, as release builds on one virtual machine with 32 cores that ran
nothing else. Each rollout had 32 children of the Python task.

```sh
scripts/rollout-tasks DIR python
forklog bench rollout --scale full --seed 4417 --tasks DIR --python python3 --case warm,host-killed
```

| seconds, in the order of the runs | `9e01e68` | `b83897e` |
|---|---|---|
| cold: ready, p99 | 0.53, 0.46, 0.40 | 0.44, 0.47, 0.50 |
| warm: ready, p99 | 0.32, 0.39, 0.40 | 0.46, 0.34, 0.39 |
| warm: the episode, p50 | 3.29, 3.32, 3.38 | 3.35, 3.18, 3.80 |
| warm: the episode, p99 | 3.75, 4.16, 3.79 | 4.45, 3.79, 4.34 |
| a host is killed: its children hear `fenced`, p99 | 1.20, 1.28, 1.22 | 3.05, 3.09, 3.09 |
| the same: ready, p99 | 1.98, 1.81, 1.81 | 3.84, 3.64, 3.76 |
| CPU of the whole run, with its import and its rival | 1,150, 1,062, 1,094 | 1,156, 1,134, 1,177 |

Noticing a killed host takes 1.9 s longer, which is the price of [not ending a live one's leases](bugs/rejected-port-ends-live-lease.md).
With no fault the ranges overlap, and the worst warm run is 12% slower at p50. In the first and third runs of `b83897e` the
machine waited about 90 s for its processors, and in the others 11 to 32 s. So these runs neither show nor rule out a cost of a
few percent. Storms, merges and imports were not timed by themselves.

## With a spare for each slot

`9e01e68` and `a718eff` then ran in the same way, with `--case warm`.

| seconds, in the order of the runs | `9e01e68` | `a718eff` |
|---|---|---|
| cold: ready, p99 | 0.57, 0.43, 0.41 | 0.46, 0.52, 0.44 |
| warm: ready, p99 | 0.39, 0.35, 0.30 | 0.41, 0.43, 0.39 |
| warm: a child's syncs, p50 | 0.267, 0.246, 0.272 | 0.289, 0.271, 0.295 |
| warm: the episode, p50 | 3.57, 3.11, 3.48 | 3.05, 3.90, 3.06 |
| warm: the episode, p99 | 3.94, 3.74, 3.79 | 3.66, 4.38, 3.68 |
| the whole run | 75, 69, 66 | 75, 99, 75 |
| its CPU | 815, 716, 713 | 744, 788, 733 |

Syncs and the whole run are about 8% slower at the median, and being ready takes about 60 ms longer. The episodes' ranges
overlap. In the second run of `a718eff` the machine waited 78 s for its processors, and in the others 3 to 16 s.

## With all the fixes

`9e01e68` and `7f83fb2` ran in the same way, with `--case warm`.

| seconds, in the order of the runs | `9e01e68` | `7f83fb2` |
|---|---|---|
| cold: ready, p99 | 0.45, 0.41, 0.46 | 0.46, 0.47, 0.51 |
| cold: the episode, p50 | 4.53, 3.75, 3.85 | 4.11, 3.87, 4.42 |
| warm: ready, p99 | 0.38, 0.45, 0.33 | 0.39, 0.39, 0.37 |
| warm: a child's syncs, p50 | 0.287, 0.285, 0.256 | 0.296, 0.530, 0.266 |
| warm: its search, p50 | 0.76, 0.85, 0.82 | 1.03, 0.93, 1.03 |
| warm: the episode, p50 | 2.92, 3.21, 3.17 | 4.04, 3.90, 3.91 |
| warm: the episode, p99 | 3.70, 3.65, 3.89 | 4.53, 4.72, 4.38 |
| the whole run | 72, 67, 73 | 86, 102, 102 |
| its CPU | 785, 739, 713 | 811, 788, 821 |

The warm episode is 23% slower at the median, and the ranges no longer overlap. The likeliest cause is that a mount now hears
every `open`, but no fix was timed by itself. The whole run is 42% longer, which its episodes do not explain, and I did not find
where that time goes. In the third pair the machine waited 38 and 58 s for its processors, and in the others 6 to 11 s.
