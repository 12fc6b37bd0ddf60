# Where the time goes in a step of full size

It has run three times. [The last run](#the-same-step-with-descriptors-divided) has today's figures, and the first has the layout and the load.

## The questions, before any machine was borrowed

1. How long does one rollout step take with 3,000 real host processes and 120,000 real containers, and where does the time go?
2. Does that fleet get through the restart of all servers, and the loss of a third of its hosts, with every answer right?

One kernel cannot answer either. It has process ids for about 5,000 containers, and its global locks decide the result from 1,400 on.
A cluster of two host machines first tried the scripts at the same density.

## What ran

[`scripts/fleet`](../scripts/fleet) drives it. The code is `3d8c0893`: sealed sessions on FUSE, before the overlay and this release's work on the servers.
**Each figure is from one run.**

| | |
|---|---|
| machines | 128 virtual ones, with 8 cores of an AMD EPYC, 32 GiB and Linux 7.3. Links have TLS, and go through tunnels that cost CPU |
| hosts | 3,000 processes on 110 machines, with crun 1.8 |
| the rest | 8 servers with 16 shards; 64 Python trainers on 8 machines; a stand-in for data and one for the log, in memory, with the `s3` profile |
| sessions | 40,000 of 8 images with Zipf popularity. 5,000 fork 16 ways, and the others take a turn every 20 s |
| a child | `git status` (it is then *ready*), `git grep`, an edit of 4 KB and a checksum, the last three with `--sync`, and a pause. Two of each 16 are merged and read back |

**The counts are full size, and the hardware is not.** A customer gives each host a machine, which is 24,000 cores, and we had 880. So 27 hosts share a kernel,
and the task is small: git, BusyBox and 300 files. The run shows what a child costs beyond its own commands, and what the servers do at full size. What a real task costs
is for `bench rollout`.

## The table

**The step took 83 s, and the limit is 2.4 s.** The same commands in a warm directory, with no container and nothing to save, take 25 ms of CPU at the median machine
(15 to 36). For 80,000 children on these machines that is 2.2 s. A child also needs seven commits one after the other, at 30 ms each.

Times in the first three columns are from the step's start. No phase waits for the others to end.

| phase | half of the hosts done, s | 90% | the last | the tail | one call: p50, s | p99 |
|---|---|---|---|---|---|---|
| the parent's edit | 1.2 | 1.6 | 3.7 | 2.2 | 0.9 | 1.7 |
| `spawn` of 16 | 8.3 | 10.8 | 14.7 | 4.0 | 4.5 | 10.5 |
| **ready**: the container's start and `git status` | 34.2 | 43.9 | 62.3 | 18.3 | **21.4** | **42.8** |
| search | 42.3 | 55.3 | 74.7 | 19.4 | 8.3 | 22.1 |
| edit | 42.8 | 55.7 | 75.2 | 19.4 | 0.9 | 3.8 |
| checksum | 43.1 | 55.9 | 75.3 | 19.4 | 0.6 | 3.5 |
| pause | 46.5 | 60.0 | 78.4 | 18.4 | 3.4 | 5.8 |
| merge, with the parent's pause | 59.7 | 74.8 | 83.0 | 8.3 | 1.4 | 5.6 |
| the other sessions' turns meanwhile (in calm: 0.11 and 0.22) | | | | | 0.43 | 4.5 |

Fork-to-ready was 27.7 s at p50 and 51.4 s at p99. A second storm, with no later phases, was ready in 19.9, 27.8 and 39.9 s.

Until 90% of the hosts were done, at 60 s, by each machine's `/proc`:

| share of the cores | computing: programs | in the kernel | of those, sending (tunnels) | on disk | taken by the hypervisor | waiting | sent, MB/s each | waiting for |
|---|---|---|---|---|---|---|---|---|
| hosts | 17% | 58% | 1% | 0% | 2% | 23% | 0.8 | 9% while a machine still had children: the kernel's locks, by the profile. The rest is machines that had finished |
| servers | 30% | 26% | 8% | 0% | 4% | 40% | 17 | hosts: an `exec` took 3.8 s on average, and a save's commit 0.10 |
| trainers | 40% | 14% | 4% | 0% | 2% | 45% | 2.4 | the same calls |
| stores | 4% | 13% | 3% | 0% | 0% | 83% | 2.8 | requests: a PUT took 44 ms, of which the profile's latency is about 35 |

**The hosts were busy, so give each less to do.** They spent about 500 ms of CPU for each child, with the other sessions' turns counted in, which is 20 times its commands' need. A profile of one machine, from 4 s to 19 s:

| program | share | what it does there |
|---|---|---|
| crun, with the copy of itself that it starts | 28% | mounts, cgroups, a seccomp filter that it compiles each time |
| the host | 25% | FUSE for each lease, so that no page is shared |
| the shim | 18% | a mount namespace of its own, with new file systems for its covers |
| git and the shell | 15% | the child's own work |

Across all of those, 18% is the first touch of a page, which these machines' hypervisor makes dear. Only sharing pages cuts that. Another 3% is `pivot_root`, which walks every task of the machine, twice for each child.

**Why the last were last: slower machines, and nothing moves work off them.** The first machine ended at 33 s and the last at 78 s, each with 776 children. The last five had 3 to 5% idle time, and lost 3 to 8% to the hypervisor.
The first needed 229 CPU-s in all, and the last had used 441 by 60 s. Neither the number of children (536 to 988; correlation 0.21) nor the speed of the floor (0.28) predicts the order,
so a host's test of its power at its start would not either. We suspect the price of a first touch, and did not measure it for each machine. With work spread perfectly, all would have ended at about the mean, 49 s.

## A bad day

All 120,000 sessions then took a turn every 20 s, which is 6,000 a second. Every server was killed at 24 s and started again, and 1,000 hosts were killed at 69 s.

| turns begun at, s | p50, s | p99 | the worst |
|---|---|---|---|
| 0 to 20, in calm | 0.12 | 0.3 to 2.5 | 3.0 |
| 25 to 30 | 3.5 | 72 | 101 |
| 35 to 65 | 0.13 | 35 to 66 | 92 |
| 70 to 95 | 2.8 to 7.5 | 23 to 37 | 58 |
| 125 to 130 | 0.13 | 3.6 | 4.3 |

**Nothing was lost.** Each turn prints the number of the one before. 39,201 sessions heard `fenced`, all on killed hosts. Each was taken over (p50 2.1 s, p99 37 s) and had its last confirmed turn.
No other call of the 1.7 million failed. But the driver forgot the count of 2,519 parents when it resumed them, took their right answers for wrong, and stopped their turns. So the faults checked 117,481 sessions.

**One slow server held the tail for 100 s.** It lost 30% of its time to the hypervisor. After the restart its slots took 0.95 s, where the others' took 0.046, and even its GETs took 0.6 s, so its commits
were queued behind its requests. Between 40 s and 64 s it refused 15,881 saves, each after 5.8 s, and finished 8,862. The other seven were half idle, and it kept its two shards, since slowness never deposes a leader.

## What else it found

- Python's client [cancelled callers](bugs/a-closed-connection-cancels-its-callers.md) whose connection was given up as it opened. That was on the small cluster.
- In the storm nearly every pause waited out its 3 s for the container's processes to go, which takes 0.1 s on an idle machine.
- Six in ten commands need a second call for their outcome under this load, and seven in eight calls are passed on to another server.
- A ninth of a server's busy time in calm is flushes of other cores' TLBs. We suspect its allocator's purging.
- 3,000 hosts were up in 24 s, and 40,000 sessions had started, cold, in 22 s. A server peaked at 3.4 GiB, and closed idle connections for lack of room.

## What to speed up, in order

1. A container's start, and the pages that siblings do not share.
2. A saturated server must keep its commits ahead of its requests, and give a shard away.
3. Placement cannot know a machine's speed in a storm beforehand, so the last children should be placed as the first become ready.

## The next question

Does the overlay, with the first changes to the servers, cut a child's cost at this density? Two host machines answer that for the hosts.

**Hardly, for so small a task.** 54 hosts and 2,160 containers, one run of each, on different machines, so only large differences count. The overlay's build is `0be148a8`.
The first run on FUSE lost 70 children to the client's bug, and its machines lost 1% to the hypervisor where the overlay's lost 9%.

| | FUSE | overlay |
|---|---|---|
| the step, s | 58 | 61 |
| hosts' CPU for each child, ms | 520 | 430 |
| `spawn`, p50, s | 4.5 | **12.4** |
| the container's start and `git status` | 21 | 22 |
| search | 9.5 | **0.5** |
| edit; checksum | 0.9; 0.6 | 0.3; 0.2 |
| pause | 3.3 | 3.1 |
| hosts' idle time | 15% | 27% |

The commands got nearly free: git and the shell fell from 13% of a profile to 4%. But a mount now makes a disk, and the start is as dear as it was, so **the start is now the whole step**.
It is also more serial than before, with a quarter of the cores idle. We suspect the kernel's locks, which one host to a machine would meet far less. A run at full size would only repeat that, so it waits until starts are cheaper.

Then the server was restarted, and a third of the hosts were killed. All 2,160 sessions had their last confirmed turn, 707 of them after a takeover. The dead hosts left no loop device.

## What stands in the way of twice the limit

A child may cost 50 ms, and costs over 400. A container's start alone is 50 to 100 ms of CPU [on an idle machine](figures-on-separate-machines.md#release-04-beside-03), so no tuning of today's steps gets there.
It takes containers, or at least their namespaces, cgroups and filters, that are made before the fork, and a shim that is not a process of its own with a new root.

# The same step, with cheaper starts

## The questions, before any machine was borrowed

Since then [a container's start](container-starts.md), [the servers](saturated-servers.md) and Python's client have changed.

1. How long does the step take now, where does its time go, and what do spare containers give the next storm?
2. Does the fleet still get through the bad day with every answer right, this time in all 120,000 sessions? Does a slow server give a shard away?
3. Does a storm's throughput grow with 1, 2, 4 and 8 servers?

The first two need the same 128 machines, for the same reasons. The third needs servers that share no cores with each other or with their load, which is 18 machines.

## What ran

The layout and the load are the first run's, on other machines of the same kind, with cgroup v1. The code is `1ceafbd1`, so a pause still waited for a container that was starting.
The fleet played a step, a second step, a storm with no later phases, and the bad day. **Each figure is from one run.**

**The hypervisor took 10% of the hosts' time, where it had taken 2%,** and over half of some machines'. So the medians can be set beside the first run's, and the tails cannot.

The first step found 22,000 spare containers, left by the start of the 40,000 sessions. The second found 76,000.

## The table

**The step took 98 s and the second 77 s, where it had taken 83. The limit is 2.1 s,** counted as before: the commands took 20 ms of CPU at the median machine (12 to 41).
Half of the hosts were done after 37 and 31 s, where it had been 47.

Each cell has the first run, then **this run's step**, then its second step, which had spares. All are seconds.

| phase | half of the hosts done | 90% | the last | the tail | one call: p50 | p99 |
|---|---|---|---|---|---|---|
| the parent's edit | 1.2, **0.9**, 0.9 | 1.6, **1.1**, 1.3 | 3.7, **6.5**, 3.2 | 2.2, **5.3**, 1.9 | 0.9, **0.7**, 0.7 | 1.7, **1.3**, 1.4 |
| `spawn` of 16 | 8.3, **9.2**, 6.4 | 11, **18**, 15 | 15, **39**, 31 | 4, **21**, 16 | 4.5, **4.5**, 2.7 | 11, **23**, 20 |
| ready | 34, **26**, 19 | 44, **45**, 29 | 62, **86**, 72 | 18, **41**, 42 | 21, **13**, 8.6 | 43, **44**, 34 |
| search | 42, **34**, 28 | 55, **56**, 40 | 75, **97**, 76 | 19, **40**, 36 | 8.3, **9.1**, 8.9 | 22, **27**, 25 |
| edit | 43, **35**, 29 | 56, **57**, 40 | 75, **97**, 76 | 19, **40**, 36 | 0.9, **0.5**, 0.5 | 3.8, **2.7**, 4.9 |
| checksum | 43, **36**, 30 | 56, **58**, 40 | 75, **97**, 76 | 19, **40**, 36 | 0.6, **0.3**, 0.4 | 3.5, **2.7**, 4.3 |
| pause | 47, **37**, 31 | 60, **58**, 41 | 78, **97**, 76 | 18, **39**, 36 | 3.4, **0.7**, 0.7 | 5.8, **3.3**, 3.5 |
| merge, with the parent's pause | 60, **57**, 41 | 75, **76**, 71 | 83, **98**, 77 | 8, **21**, 6 | 1.4, **0.3**, 0.3 | 5.6, **3.6**, 3.6 |
| the other sessions' turns meanwhile | | | | | 0.43, **0.17**, 0.17 | 4.5, **3.7**, 4.5 |

| | the first run | the step | the second step | the storm |
|---|---|---|---|---|
| fork-to-ready, p50 and p99, s | 28, 51 | 19, 54 | 12, 40 | 9.5, 41 |
| hosts' CPU for each child until 90% were done, with the others' turns, ms | 500 | 400 | 320 | 140 |
| the same until the last was done, by when most hosts had made new spares | | 470 | 390 | 250 |

In the storm, half of the hosts were ready after 12 s, 90% after 18 and the last after 63. The first run's storm had taken 20, 28 and 40.

Until 90% of the hosts were done, at 58 s in the step and at 41 s in the second:

| share of the cores, % | computing: programs | in the kernel | of those, sending (tunnels) | on disk | taken by the hypervisor | waiting | sent, MB/s each | waiting for |
|---|---|---|---|---|---|---|---|---|
| hosts | 13, 16 | 50, 54 | 1, 1 | 0, 1 | 10, 9 | 27, 20 | 0.9, 1.4 | 9% and 12% of the time in which a machine still had children, probably for the kernel's locks. The rest is machines that had finished |
| servers | 20, 24 | 20, 22 | 6, 7 | 0, 0 | 16, 17 | 43, 38 | 15, 20 | hosts: an `exec` took 3.8 and 3.5 s on average, and a save's commit 0.09 and 0.10 |
| trainers | 28, 35 | 10, 11 | 3, 3 | 0, 0 | 8, 7 | 54, 47 | 2.4, 3.3 | the same calls |
| stores | 6, 6 | 14, 14 | 3, 3 | 0, 0 | 6, 2 | 75, 77 | 3.9, 2.7 | requests: a PUT took 42 and 44 ms |

**The hosts are still what is busy, and four fifths of that is the kernel.** A profile of one machine, from about 5 s to 20 s, by threads' names:

| share, % | the first run | the step | the second step |
|---|---|---|---|
| crun | 28 | 14 | 8 |
| the shim | 18 | 32 | 21 |
| the host, with FUSE | 25 | 20 | 27 |
| git and the shell | 15 | 11 | 14 |
| across all: page faults | | 18 | 8 |
| starting and ending threads and processes | | 19 | 10 |
| flushing other cores' TLBs | | 8 | 4 |

The shim is now the largest, and its largest symbol is the release of a write lock with interrupts off. We take that for the kernel's list of tasks, which each `clone` and `exit` writes and `pivot_root` walks.
With spares, the search through FUSE takes as long as the start.

**Why the last were last: the hypervisor took their cores, and nothing moves work off them.** A machine's end follows the share that it lost, with a correlation of 0.84 in both steps, and not its number of children (-0.2).
The last lost 58% and 55%, and had 2% idle time. A different machine was last each time. The 62 and 65 machines that lost under 8% had all ended by 44 and 40 s. With work spread perfectly, all would have ended at about the mean, 42 and 35 s.

## The bad day

Every server was killed at 25 s and started again, and 1,000 hosts were killed at 69 s.

| turns begun at, s | p50, s | p99 | the worst | the first run's p50 and p99 |
|---|---|---|---|---|
| 0 to 20, in calm | 0.11 | 0.3 to 0.4 | 0.9 | 0.12; 0.3 to 2.5 |
| 25 to 30 | 7.0 | 26 | 28 | 3.5; 72 |
| 35 to 45 | 0.2 to 0.3 | 4 to 7 | 9.3 | 0.13; 35 to 66 |
| 45 to 65 | 0.15 | 0.3 to 0.6 | 1.4 | the same |
| 70 to 95 | 3 to 13 | 54 to 67 | 88 | 2.8 to 7.5; 23 to 37 |
| 95 to 125 | **7 to 16** | 28 to 48 | 60 | |
| 125 to 130 | **7.4** | 26 | 35 | 0.13; 3.6 |

**Nothing was lost, and no answer was wrong, in all 120,000 sessions.** The driver now keeps a parent's count. 39,919 sessions heard `fenced`, all on killed hosts. Each was taken over (p50 2.9 s, p99 72 s) and had its last confirmed turn.
No other call failed, of 2.2 million in the steps, the storm and this day.

**The restart went better, and a slow server gave a shard away.** The one that lost 40% to the hypervisor did so 16 s after the restart, and turns were normal 4 s later. It had done the same in the first step. There were five such moves in all.

**The loss of hosts went worse: the servers ran out of descriptors.** Their limit was 20,000. From 22 s after the kill, `accept` failed with `EMFILE`, sooner or later on every server, and so did the reading of keys and tokens.
Servers were then dropped from the cluster twelve times, each within seconds of such failures or amid them. Shards piled up on the others: one led eight, with 14,000 reads queued, while four peers were two thirds idle or more.
The cluster had not recovered when the turns stopped, a minute after the kill. Servers peaked at 3.0 to 5.2 GiB.

What held the descriptors was not recorded. By reading, a listener takes up to three quarters of them and nothing bounds the rest, which must cover a connection to each of 3,000 hosts and up to 1,300 reads of the store at once.
A server that cannot accept also cannot hear a peer's new connection for pings. `forklog doctor` is content with a limit of 4,096. This [has since been fixed](bugs/servers-run-out-of-descriptors.md).

**After a restart of all servers, Python's client stops going to the leaders.** It passes over for 300 s any server that failed to answer, and all had. Servers passed on 1 call in 70 before the restart, and about 9 in 10 after it, which was during the loss of hosts too. This [has since been fixed](bugs/clients-avoid-leaders-after-a-restart.md).

## Whether a storm grows with the servers

**It does up to four servers, which serve 80,000 resumes in under a second.** Eight machines shared `bench scale --scale full`, whose hosts are simulated and mount nothing. It has 40,000 live sessions and 6,000 commands a second beside the storm.
Each row is one run on a new cluster of 16 shards, with TLS and a machine of 8 cores for each server.

| servers | resumes | served after, s | resumes a second | saves' p99 over calm, at the worst machine | the busiest server, % |
|---|---|---|---|---|---|
| 1 | 80,000 | 4.46 | 18,000 | 2.7 | 87 |
| 2 | 70,000 | 2.44 | 29,000 | 1.1 | |
| 4 | 80,000 | 0.91 | 88,000 | 1.3 | 66 |
| 8, five of them dropped | 80,000 | 8.36 | 9,600 | 2.0 | 90 |
| 8, again | 80,000 | 0.92 | 87,000 | 2.5 | 53 |

The last column counts the hypervisor's share, and its samples are half a second apart, so it understates a short storm. The one server lost 13% in that way. In the run with two, one machine's sessions
started too late for the storm's time, so its eighth of the storm is missing. Eight servers were no faster than four, and were mostly idle. We did not find what bounds them, and suspect the machines that play the load.

**The first run with eight had lost five servers 10 s before the storm, with no fault injected.** Their requests to the store were timing out after 5 s, as did a few of the other three servers'. The stores were mostly idle, and no machine
had stalled, so we suspect the tunnels. The cause is not known. The dropped servers stayed out for about 30 s or more, and one of the three that were left lost half of its time to the hypervisor. The storm's checks passed.

## What to do next, in order

1. Keep descriptors for a server's pings and its store, whatever else is open, and repeat the loss of hosts.
2. Let the client use a server again as soon as it answers.
3. Place the last children as the first become ready. The tail is now 40% to 50% of the step.
4. Start fewer threads in a shim, and time the overlay with spares, since it makes the search nearly free.

Twice the limit is as far off as it was: a child may cost 50 ms, and costs over 300.

# The same step, with descriptors divided

## The questions, before any machine was borrowed

Since then [a server divides its descriptors](bugs/servers-run-out-of-descriptors.md), and [clients go back to a leader as soon as it answers](bugs/clients-avoid-leaders-after-a-restart.md).

1. Does the fleet now get through the step, the restart of all servers and the loss of a third of the hosts with every answer right and no live server dropped? How soon is it normal, and what holds a server's descriptors?
2. Do two more runs, with new seeds, confirm that a storm's throughput grows with 1, 2 and 4 servers, and not with 8?

The first needs the same 128 machines. A twentieth of the fleet on one machine ran out of descriptors too, but it was normal again within seconds and no server was dropped, so it cannot show that the collapse is gone.
The second needs 18 machines, as before.

## What ran

The layout, the load and the limit of 20,000 descriptors are the last run's, on other machines of the same kind and with a new seed. The code is `c0c487c0`. The turns of the bad day went on for 170 s in place of 130.
**Each figure is from one run.**

## The step

**It took 61 s and the second 49 s, where they had taken 98 and 77. Most of that is the machines.** The hypervisor took 6% and 5% of the hosts' time, where it had taken 10%, and about a third of the last machines', where it had taken over half.
The commands again took 20 ms of CPU at the median machine. No call failed.

| | the step | the second step | the storm |
|---|---|---|---|
| half of the hosts done, 90% and the last, s | 32, 41, 61 | 26, 34, 49 | 11, 14, 32 |
| fork-to-ready, p50 and p99, s | 18, 41 | 12, 27 | 9.5, 21 |
| one call, p50, s: `spawn`, ready, search | 4.7, 13, 7.6 | 2.3, 8.3, 8.4 | 2.2, 6.1 |
| hosts' CPU for each child until 90% were done, with the others' turns, ms | 360 | 290 | 130 |
| the same until the last was done | 400 | 340 | 180 |
| hosts' cores until 90% were done, %: programs, kernel, idle | 16, 61, 16 | 18, 59, 17 | 14, 65, 14 |
| servers' cores idle, % | 51 | 48 | 59 |
| the other sessions' turns meanwhile, p50 and p99, s | 0.24, 2.2 | 0.24, 2.2 | 0.14, 1.8 |

## The bad day

Every server was killed at 26 s and started again, and 1,000 hosts were killed at 70 s. The table has the range of its windows of 5 s.

| turns begun at, s | p50, s | p99 | the worst | the last run's p50 and p99 |
|---|---|---|---|---|
| 0 to 20, in calm | 0.10 | 0.2 | 0.9 | 0.11; 0.3 to 0.4 |
| 25 to 30 | 4.2 | 21 | 38 | 7.0; 26 |
| 35 to 45 | 0.11 | 17 to 18 | 32 | 0.2 to 0.3; 4 to 7 |
| 45 to 65 | 0.11 | **4.5 to 17** | 22 | 0.15; 0.3 to 0.6 |
| 70 to 95 | 0.2 to 3.4 | 1.9 to 16 | 22 | 3 to 13; 54 to 67 |
| 95 to 115 | 0.10 | 0.4 to 0.5 | 1.5 | 7 to 16; 28 to 48 |
| 115 to 170 | 0.10 | 0.2 | 0.8 | |

**Nothing was lost, no answer was wrong, and no server was dropped.** 39,690 sessions heard `fenced`, all on killed hosts. Each was taken over (p50 1.9 s, p99 7.6 s) and had its last confirmed turn. No other call failed, of 2.4 million.

**After the loss of hosts the fleet was normal in 41 s,** by a p99 within twice calm's, and under 0.55 s from 26 s on. The last takeover ended after 26 s. A session learns of its loss only at its next turn, so 20 s of that is the load's own pace.
Meanwhile the p99 of the sessions on live hosts was up to 9.3 s, or **42 times** calm, where the goal is 3.

**The restart went worse, and was not normal for 42 s.** Six turns in seven were quick again after 8 s. But one server lost over half of its time to the hypervisor. It gave one of its two shards away after 17 s, and keeps its last by rule.
The share of turns that took over a second then fell from 14% to 6%, which is one shard's, and stayed there for another 20 s. The slowest turn of the day, 39 s, began just before the restart.

**Clients go back to the leaders.** For each 100 calls about commands, servers passed on 0.3 before the restart, 45 in the 19 s after it, 16 in the next 23 s and 43 during the takeovers. They passed on none in the last 45 s.
Python's client still forgets a leader after any `unavailable`, which is probably most of those.

### What holds the descriptors

These are the most that a server held, as the range over the eight. The total is sampled twice a second and the shares every 2 s, so short peaks are missed.

| | its share | in the step | on the bad day |
|---|---|---|---|
| callers | 9,968 | 8,151 to 8,904 | 8,927 to **9,968** |
| callers that wait for a place | 467 | 0 | 0 to 465 |
| connections to hosts and servers | 4,049 | 2,827 to 2,874 | 2,826 to 2,967 |
| requests to the store | 1,246 | 49 to 111 | 127 to 797 |
| connections to it that are being opened | 623 | 0 to 18 | **623** |
| requests for commits | 311 | 7 to 9 | 8 to 16 |
| in all | 20,000 | 11,277 to 12,046 | 12,155 to 13,410 |

So most are the 64 trainers'. Each has at most 640 calls under way, but keeps its idle connections to every server for a minute. Seven servers filled their callers' share, and one let a peer's pings in beside it.
No log has `Too many open files`. Servers peaked at 2.0 to 4.6 GiB.

### What the servers' cores did

The server processes used 9.8 cores in calm, or 1.6 for each 1,000 turns a second. They used 26 during the takeovers, which is 10 more for each 1,000 takeovers a second, and the manual had said 3 to 6. Seven of the eight machines were still 29 to 47% idle.
Part of it is calls to dead hosts: 215,000 that a peer was asked to carry failed, and a profile of one server has the reading of `/etc/hosts` among its largest symbols, so they were being dialled again and again.

## The storm, twice more for each number of servers

The method is the last run's, on 18 other machines. The order was 8, 4, 2 and 1 servers, and then the same again. Every storm had all its 80,000 resumes, and passed its checks.

| servers | served after, s | the last run's | the most that a server lost to the hypervisor, % | saves' p99 over calm, at the worst machine |
|---|---|---|---|---|
| 1 | 4.80, 5.12 | 4.46 | 3, 3 | 2.3, 4.2 |
| 2 | 2.38, 2.36 | 2.44, for 70,000 | 3, 6 | 1.9, 1.8 |
| 4 | **4.90**, 1.50 | 0.91 | **54**, 8 | 3.4, 2.0 |
| 8 | **2.05**, 0.86 | 8.36, 0.92 | **54**, 13 | 2.5, 2.4 |

**The storm grows with the servers only while none of them is slow.** Over the first run with one, each of two servers did as much, and in the better runs each of four did 0.80 of it and each of eight 0.70. The goal is 0.8.
So it does grow from four to eight, and the last run's 0.91 s with four was not repeated. With eight the busiest server was 56% busy and the busiest machine of the load 79%, so the load is probably the limit there.

A storm ends with its slowest shard. One server that lost half of its time made eight no quicker than two, and two such made four as slow as one. Giving a shard away takes 8 s, which is longer than a storm.

**Two live servers were dropped, with no fault injected,** a minute before the first storm with four, and came back after 18 s. They were losing 20 to 70% of their time to the hypervisor, and our first guess was that their pings were late.
But their metrics show what the last run's five had: some reads of the store timed out after 5 s, for about 15 s, while the stores were mostly idle and the other two servers had no failure. One had 362 connections to the store stuck in opening.
No share of descriptors was full. The cause is still not known, and we still suspect the tunnels.

## What to do next, in order

1. Let a server that is behind give its last shard to a peer that has time. One slow server is now the whole tail of a restart.
2. Stop dialling a dead host for each call, and asking peers to.
3. Bound the idle connections of Python's client, which are half of a server's descriptors.
4. Place the last children as the first become ready.
