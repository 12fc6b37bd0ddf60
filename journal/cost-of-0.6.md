# What release 0.6 costs

Release 0.6 adds checks to saves, reads of the store, commands and the joining of hosts. To see what they cost
together, it and release 0.5 ran in turn, three times each, as release builds. No fix was timed by itself.

Each series had a virtual machine that ran nothing else, with 32 cores of an AMD EPYC, 128 GiB and Linux 6.18. The store
was the stand-in with its `s3` profile. There was no warm-up, and each build ran its own benchmarks. Cells are in the
order of the runs. [performance.md](../docs/performance.md) sets the figures against their goals.

## Single operations and a rollout

The commits were `ba7afa9` and `b1b9d344`, and the seeds 6101, 6102 and 6103. Every answer was right.

```sh
forklog bench exec --scale full --runtime crun --seed N
forklog bench sync --seed N          # and spawn, merge and ancestry, all at the small scale
scripts/rollout-tasks DIR python
forklog bench rollout --scale full --tasks DIR --python PYTHON --case warm --seed N
```

| ms, p50/p99 | 0.5 | 0.6 |
|---|---|---|
| `sync`: 4 KiB and `fsync`, fresh session | 38/84, 44/110, 42/96 | 41/112, 45/104, 45/98 |
| a bare PUT beside it | 29/91, 32/85, 30/81 | 29/71, 34/70, 32/83 |
| 4 KiB and `fsync`, grown session | 42/93, 43/108, 42/91 | 41/92, 41/94, 42/99 |
| a bare PUT beside it | 31/74, 28/86, 28/73 | 32/80, 32/103, 30/67 |
| 4 KiB and `fsync`, busy shard | 68/126, 67/121, 74/159 | 65/145, 64/141, 64/125 |
| the same with an express log | 18/36, 18/44, 17/32 | 18/38, 17/30, 17/39 |
| `fsync` with nothing to save | 28/71, 28/74, 27/60 | 28/83, 27/65, 26/80 |
| a `sync` call with nothing to save | 28/66, 30/76, 27/59 | 29/67, 28/83, 27/66 |
| writing 50 MB in 2,000 files | 662/700, 657/699, 653/706 | 573/613, 769/793, 573/591 |
| the same on the local disk | 72/77, 77/83, 70/72 | 80/88, 80/87, 64/66 |
| saving them | 154/165, 135/140, 116/140 | 155/178, 167/169, 131/141 |
| the baseline's archive of them | 171/208, 182/220, 184/224 | 214/216, 209/239, 181/194 |
| `spawn`: a small change | 45/87, 45/109, 49/100 | 52/100, 48/126, 55/117 |
| its bare PUT | 28/85, 32/58, 31/86 | 24/76, 30/72, 28/64 |
| `spawn`: 1 MB | 107/160, 103/146, 104/199 | 102/194, 100/171, 101/164 |
| its bare PUTs | 74/133, 81/158, 75/156 | 78/161, 86/147, 74/159 |
| `merge`: on cold servers | 112/231, 138/198, 125/183 | 129/283, 155/222, 109/227 |
| in turn | 133/204, 132/244, 117/262 | 132/235, 118/213, 125/195 |
| all at once | 391/911, 226/726, 316/937 | 282/873, 317/904, 358/916 |
| a bare PUT | 29/74, 31/70, 31/81 | 30/84, 30/97, 29/75 |
| `ancestry`: generation 1 | 70/141, 108/159, 129/166 | 78/97, 73/121, 64/88 |
| generation 20 | 71/134, 48/126, 75/101 | 77/106, 47/104, 63/80 |
| generation 100 | 51/81, 91/95, 157/258 | 62/90, 50/95, 97/100 |

At this scale `ancestry` takes two samples at each depth, so its cells are those two. It reaches 200 generations only
at the full scale, which also builds 2,000, and that was not run.

| `exec`, ms of CPU/ms at p50 | 0.5 | 0.6 |
|---|---|---|
| a plain resume | 11.9/70, 12.5/81, 14.2/85 | 13.3/77, 13.7/85, 12.9/86 |
| its first `enter` | 33.7/37, 34.6/40, 37.5/43 | 36.7/41, 38.1/40, 34.8/39 |
| a later `enter` | 10.6/14, 11.3/15, 12.0/15 | 12.1/15, 11.6/15, 10.9/14 |
| its pause | 12.7/86, 15.2/84, 16.0/87 | 15.0/72, 15.8/82, 12.7/88 |
| a resume with a container | 40.6/78, 47.1/80, 46.2/79 | 45.2/74, 46.9/84, 38.7/84 |
| its first command | 9.2/30, 9.8/34, 10.0/36 | 10.4/34, 10.6/34, 9.2/36 |
| a later command | 4.8/33, 5.2/34, 5.1/35 | 5.4/34, 5.5/34, 5.0/34 |
| its pause | 12.5/74, 14.2/85, 15.8/84 | 15.4/80, 15.6/88, 13.3/81 |

| `rollout` of 32 children, ms, p50/p99 | 0.5 | 0.6 |
|---|---|---|
| cold: ready | 559/626, 461/497, 425/484 | 479/492, 396/433, 380/406 |
| the rival's | 505/603, 686/790, 638/717 | 723/805, 654/706, 486/590 |
| cold: the episode | 4973/5291, 4169/4821, 3735/4196 | 4298/5036, 3913/4306, 3661/4161 |
| the rival's | 2092/2231, 2473/2691, 2210/2419 | 2666/2866, 2266/2505, 2031/2326 |
| cold: a spawn | 274/302, 115/244, 187/189 | 135/182, 100/156, 127/161 |
| cold: a merge | 78/291, 161/290, 94/244 | 112/184, 168/255, 181/251 |
| warm: ready | 362/430, 463/509, 297/342 | 372/416, 325/356, 302/332 |
| the rival's | 513/598, 706/805, 593/720 | 730/890, 646/783, 507/588 |
| warm: the episode | 3987/4452, 4828/6275, 3235/3996 | 4068/5150, 3609/4330, 3832/4064 |
| the rival's | 2121/2318, 2896/3187, 2106/2314 | 2511/2661, 2366/2686, 2058/2317 |
| warm: a spawn | 102/172, 111/112, 46/78 | 82/132, 40/56, 47/104 |
| warm: a merge | 83/228, 121/133, 93/113 | 125/201, 100/138, 81/195 |
| warm: a child's search, p50 | 1070, 1596, 939 | 1191, 922, 1051 |
| its syncs, p50 | 329, 273, 319 | 293, 291, 327 |
| its CPU | 3117, 3616, 2754 | 3260, 3080, 3070 |
| its memory, MB | 168, 162, 166 | 165, 164, 166 |

| all six benchmarks, seconds | 0.5 | 0.6 |
|---|---|---|
| wall time | 255, 266, 250 | 273, 263, 259 |
| CPU | 1038, 1020, 968 | 1026, 1015, 1000 |
| the machine's wait for its processors | 12, 90, 9 | 61, 21, 5 |

At the median, the whole takes 3% longer for the same CPU, and a warm episode is no slower. A small `spawn` and the
large save are each 14% slower, and a later command takes 6% more CPU. Those ranges overlap, so three runs neither show
nor rule out such costs. The p50 of a cold rollout's few merges rose from 94 to 168 ms, but the slowest of them fell,
and `bench merge` did not move.

Two benchmarks took longer as a whole in every pair: `sync` 43 to 44 s against 41, and `ancestry` 40 to 43 s against 37
to 42. Both start nodes several times, which is the likeliest place, but starts were not timed.

## 80,000 resumes, and a restart of all servers

The commits were `ba7afa9` and `6acf6e10`, and the seeds 6201, 6202 and 6203. Both benchmarks are **protocol only**, with two
servers, the store and all simulated hosts on the one machine. The hosts of 0.6 prove their store, and those of 0.5 do not.

```sh
timeout -k 10 110 forklog bench scale --scale full --commands 0 --shards 32 --share S --seed N
timeout -k 10 175 forklog bench recovery --scale full --server-cores 8 --share S --seed N    # 0.6 only
```

By a rule set beforehand, a benchmark that failed or met its time limit had half the load in its later runs.

| `scale` | resumes | the last is served after (goal 1 s) | the storm's CPU | sync p99 in calm; in the storm (goal 2×) | starting the sessions | the whole run |
|---|---|---|---|---|---|---|
| 0.5, first | 80,000 | **2.49 s** | 47.5 s | 195; **666** ms | 14.3 s | 64 s |
| 0.6, first | 80,000 | **1.44 s** | 33.8 s | 257; 309 ms | 11.4 s | 65 s |
| 0.5, second | 80,000 | **4.36 s** | 67.4 s | 452; **1,213** ms | 23.7 s | 79 s |
| 0.6, second | 80,000 | no figure | | | not finished | **stopped at 110 s** |
| 0.5, third | 80,000 | **1.95 s** | 35.2 s | 210; **446** ms | 17.7 s | 70 s |
| 0.6, third | 40,000 | 0.79 s | 16.3 s | 190; 242 ms | 10.2 s | 96 s |

The machine was noisy. It waited 26, 266 and 195 s for its processors in the runs of 0.5, and 222, 302 and 107 s in those
of 0.6, `recovery` included. So one faster storm shows no gain.

**Two runs of 0.6 were slow outside the storm, and the cause is not known.** The second had not started its sessions
after 110 s. The third spent about 65 s outside starting sessions, the calm and the storm, where the other runs spent about
30 s with twice the hosts. One guess is that thousands of hosts prove their store at once. Another is that the disk was
still busy with an earlier `recovery`, though the runs of 0.5 between them did not show it. No logs were kept. The next step
is to time the import and the hosts' joining by themselves.

| `recovery` | hosts; sessions | sync p99 in calm | normal after (goal 10 s) | the slowest save | live servers dropped (goal 0) |
|---|---|---|---|---|---|
| first | 3,000; 120,000 | | **stopped at 175 s**, with no figure | | |
| second | 1,500; 60,000 | 255 ms | **12 s** | 17.7 s | 0 |
| third | 1,500; 60,000 | 232 ms | 7 s | 7.1 s | **1** |

Both finished runs read every sampled save back. They took 125 and 123 s, so the limit may just have been too short for
twice the load: the first run shows neither a recovery nor a collapse. The count of drops is of verdicts in the servers'
logs since the kill, so it may include one about a server that had not started yet. That was not checked.

## A spawn, once quotas and the queue lay on its path

`forklog bench spawn --seed N` ran in turn on `ba7afa9` and `d3d93da9`, with the seeds 7201 to 7203. The ranges overlap. The other benchmarks on this page were not repeated after builds, services, teams and the later fixes were added.

| ms, p50/p99 | 0.5 | 0.6 |
|---|---|---|
| a small change | 45/127, 50/113, 45/100 | 51/107, 45/159, 46/113 |
| 1 MB | 104/153, 103/171, 96/174 | 97/162, 116/154, 99/141 |
