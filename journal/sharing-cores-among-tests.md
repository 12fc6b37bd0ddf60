# Sharing the cores among the tests

## The problem

At 0.7, CI took 8 minutes to build and 28 to test, on 32 cores. [The steps ran side by side](parallel-tests.md), but 1,167 ordinary scenarios had 12 workers and ran in the order of their files. The 41 heavy ones then had the machine to themselves.

The scenarios mostly wait. With a release build they took 10,300 s in all and used 4,100 s of a core. The workers had been kept few because a busy machine failed tests, so the task was to make a test safe from its neighbours. No limit, seed, timer or workload was changed.

## What we chose

| change | why |
|---|---|
| One scenario runs for each core. | Each needs well under half of one. |
| Each scenario has a cgroup with a weight of 4, or 80 if it is heavy or has a tight limit. | A test with 48 busy shells then takes no more than its share. |
| Each step has a cgroup with a weight. | With the kernel's `autogroup`, all processes of one terminal session weigh as much as one busy thread, and so does each node of each cluster. So every test runner and every command line shared a single thread's weight. We found that by reading, and did not trace a failure to it. |
| An ordinary scenario's directory is on tmpfs. | The stand-in syncs every object, so a stalled disk is a real outage. The Rust tests and most heavy scenarios still use the disk. |
| The slowest scenarios start first. | One of 175 s that starts late keeps 31 workers idle. |
| 28 of the heavy scenarios run beside the rest. | Their weight shields them. The 13 that overload a cluster still come last. |
| The linters and the README's build run beside the tests, at the lowest priority. | No test needs their result. |

With cgroup v2, containers lie beside their host's cgroup, so a weighted cgroup keeps its processes one level down. It also copies the limit on memory of the cgroup that they leave. That was checked on Linux 6.1 in QEMU, by reading the tree under a running container.

## What each change gains

All of this was measured on 32 virtual cores beside seven other builds and their clusters, with a load average of 50 to 370. No time was taken on a quiet machine, and no comparison was repeated.

| change | before | after | how we know |
|---|---|---|---|
| 32 workers for 12 | 860 s at best | 485 s | The second is a run with a release build, in file order and without the guests. The first is the sum of its tests' times, divided by 12. |
| slowest first | 485 s | 320 s at best | The same sum, divided by 32. In the ordered run with a development build and the guests, the step took 466 s. |
| heavy beside the rest | 284 s | 0 s | The step ended before `scenarios` did. |

For the two kinds of shielding, four copies of the same 179 scenarios ran at once, with six workers each, under a load of 70 to 120.

| tmpfs | weights | sum of the tests' times, s | failures |
|---|---|---|---|
| no | no | 2,013 | 0 |
| yes | no | 1,911 | 0 |
| no | yes | 1,878 | 0 |
| yes | yes | 1,726 | 0 |

So each saves 5 to 7%. We expected the first row to have failures. It had none, so this does not show that either prevents a flake.

## Whole runs

Each was of another commit. In the last three, all of CI was given only a share of the machine.

| mean load | build, s | tests, s | failures from load | other failures |
|---|---|---|---|---|
| 170 | built already | 786 | 2 | 1 |
| 195 | 301, in a fresh clone | 788 | 1 | 3 |
| 209 | 203 | 951 | 2 | 6 |
| 204 | 223 | 763 | 0 | 1 |

In the third, three broken tests each waited out the harness's two minutes. The steps `scenarios` and `rust` take about nine minutes side by side, and `overload` then takes three and a half. The first run used 10,800 s of a core, so two cores would need an hour and a half at least.

## What was rejected

- **Eight reserved cores for the tests that depend on time.** They would mostly stand idle, and a small machine has none to reserve. A weight costs nothing until the cores are contended.
- **Pinning each cluster to four cores,** which saves 90 threads of 214. The most that we saw on the whole machine, with all its other work, was 22,200 of 32,768, and pinning would hide races between threads.
- **Only the stand-in's data on tmpfs.** Tests replace or purge that directory, which a mount point does not allow.
- **A mark on each slow test.** A list that a command makes anew is easier to keep right, and a stale one costs only time.

## What went wrong

- pytest-xdist hands each worker two neighbouring tests at the start, so sorting gave the two slowest to one worker. Each of the first is now followed by one from the end of the list.
- Sorting also reordered the README's list of known issues. It no longer applies when tests are only collected.
- A weight is a limit too. The example of a tree search runs many PostgreSQL containers, each of which used to have a weight of its own. With 4 in all it passed the harness's 240 s under a load of 200, so it is now marked as heavy. So are the two tests that run a whole cluster in an emulated guest: under a load of 300, the store in one of them was silent for 5 s.
- Two more tests failed once each under a load of 260 to 360. A merge with a timeout of 3 s got no answer, and a late writer under gVisor sent 2 of its 3 MB in the 2 s that it has. We infer that both were starved, and could not confirm it. Both now have a high weight, and so still depend on the machine's speed.

## Expected failures that could also pass

Sixteen expected failures were marked as races, and passed whether or not their bug showed. One was a lost write. The mark is gone: an expected failure must force its bug, and any other test is a plain one.

| test | in eight runs under a load of 180 | now |
|---|---|---|
| a cancel after a token's renewal | It always failed. | Strict. It asks for the build once more before the cancel, since a build that nobody asks for ends after a minute. |
| two of the queue | They always failed. | Strict. One now leaves the machine's stalls out of its watch. |
| the worse of two servers wins | The save always took 9.1 to 9.7 s, where 3 are promised. | Strict. |
| a leader that cannot call out | It always passed. | [Plain](bugs/one-way-cut-server-keeps-evicting.md). |
| a host that is killed in a pause | It always passed. | [Plain on this kernel, and strict on Linux 6.1](bugs/mount-hangs-after-host-and-helpers-die.md), where it does hang. |

The other ten were about time limits, leases and keys, and were settled with those.
