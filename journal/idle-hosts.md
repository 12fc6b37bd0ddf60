# Idle hosts: following the caller, and why not io_uring

## Problem

Agents mostly wait for a model, so most of a host's cores sleep. A round trip then wakes two of them, and
takes 64 µs where one core alone takes 8. Polling spares one of the two wake-ups, and leaves 21 µs.

FUSE over io_uring gives each core a queue, and a daemon that only answers took 11 µs with it. So we built it.

All figures are from 8 cores of a virtual AMD EPYC machine with Linux 7.3, whose speed drifted by half between
runs. Compare within a table.

## The 11 µs were an accident

The first real run was the opposite of what we expected. `tar x` took 12.6 to 17.1 s by the ring, and 5.4 to 5.7
through `/dev/fuse`.

A ring brings the request to the caller's core, but nothing keeps the caller there. The answer wakes it while
that core is busy with the daemon, so the scheduler picks an idle one, and the next request wakes the daemon's
thread on that core. `experiments/minifuse.c` escaped this only while it shared its client's scheduling group and
did less work than the client. We think that the scheduler then left the sleeping client on its run queue, since a
large weight has the same effect. A sandbox is never in its host's group.

| µs an append, by the ring, one run on a noisy machine | usual priority | `nice -20` | `SCHED_FIFO` | `SCHED_BATCH` | a slice of 100 µs | `SCHED_IDLE` |
|---|---|---|---|---|---|---|
| one group, no work | 22 | 13 | 99 | 27 | 133 | 14 |
| one group, 8 µs of work | 118 | 27 | 163 | 94 | 150 | 24 |
| two groups, no work | 157 | 149 | 188 | 70 | 124 | 16 |
| two groups, 8 µs of work | 121 | 107 | 132 | 122 | 108 | 23 |

Only idle priority works everywhere, because the kernel counts a core that runs nothing else as idle. And with
that priority `/dev/fuse` does as well, if its thread moves to the caller's core. This is the roofline:

| µs, a daemon that only answers | sleeping | polling | following | following at idle priority | a ring at idle priority | both tied to one core |
|---|---|---|---|---|---|---|
| an append | 64 | 21 | 63 | 9.9 | 9.4 | 7.9 |
| a name unpacked | 482 | 220 | 445 | 93 | 95 | 82 |
| a file read | 180 | 71 | 211 | 45 | 44 | 43 |
| a file searched, by nine threads | 108 | 52 | 120 | 88 | 40 | 54 |

## Each way in the real host

One binary, the sides in turn, two runs, on Django 5.1.4's source (10,000 names) in fresh mounts:

| seconds | ext4 | polling | **following** | a ring at idle priority |
|---|---|---|---|---|
| `tar x` | 0.60–0.64 | 3.45–3.97 | 1.94–2.09 | 2.12–2.22 |
| 50,000 appends | 0.22 | 2.03–2.11 | 1.02–1.07 | 1.16–1.17 |
| `grep -r` | 0.21–0.28 | 1.51–1.67 | 0.87–0.97 | 0.86–0.95 |
| `git grep`, which has eight threads | 0.10–0.12 | 0.90–0.95 | 0.89–0.93 | 0.44–0.47 |
| 24 × `grep -r` | 0.71–0.83 | 3.21–4.29 | 3.14–3.29 | 2.91–3.09 |
| 24 × `git grep` | 0.69–0.83 | 2.86–2.90 | 2.87–2.97 | 2.74–2.78 |
| 24 × `tar x` of a part | 1.78–2.07 | 5.49–6.03 | 5.13–5.63 | 5.02–5.93 |
| making 96 mounts | | 0.32–0.36 | 0.35–0.36 | 0.32–0.33 |

Following also halves the CPU of the first three rows, since nothing spins. We feared for a host that is half full,
so we tried that too, in three runs:

| seconds | ext4 | polling | following |
|---|---|---|---|
| 4 × `tar x` of a part | 0.48–0.51 | 2.53–2.75 | 1.47–1.68 |
| 7 × the same | 0.58–0.65 | 1.63–2.12 | 1.49–1.59 |
| `tar x` beside five spinning processes | 0.54–0.65 | 3.09–3.70 | 1.78–2.11 |
| 600 × `cat`, each a process | 1.18–1.27 | 1.59–2.14 | 2.02–2.35 |
| writing 300 MiB | 0.12 | 0.46–0.53 | 0.41–0.42 |

## What is left

With the rules below as well, in three runs:

| seconds | ext4 | polling | following | following over ext4 |
|---|---|---|---|---|
| `tar x` | 0.54–0.57 | 3.40–3.93 | 1.81–2.29 | 3.3 to 4.2, where the goal is 2.5 |
| 50,000 appends | 0.20–0.23 | 1.80–2.06 | 1.07–1.15 | 5.2 |
| `grep -r` | 0.22–0.25 | 1.58–1.72 | 0.97–1.00 | 4.0 |
| 600 × `cat` | 1.40–1.63 | 2.00–2.27 | 1.95–2.09 | 1.3 |

The daemon that only answers takes 0.93 s for 10,000 names, which is already 1.7 times ext4. The rest of `tar x` is
our handlers, so only fewer or cheaper requests can close the gap.

`bench rollout --scale full --hosts 2 --parents 1 --case lone,waiting,lone` misses its goal of 1.25 times overlayfs, in one
run. The commands of a lone episode take 1.6 to 2.3 times as long, and those of waiting agents 1.74. With polling alone
they take 1.7 to 2.2 and 2.24, so a lone episode gains nothing that we can measure. Their search has several
threads, so it is not followed, and takes 4 to 8 times as long. That is the one row where the ring won, by half.

## Why the ring is not kept

**It breaks a promise that no daemon can mend.** A program can be killed while its host is frozen, because the
kernel takes back a request that nobody has read. On a ring, `fuse_uring_queue_fuse_req` gives the request to an idle
entry at once, and from then on it cannot be taken back. The killed program stays until the host thaws or dies.
The test of a host that is killed while it drops pages found this. A queue must have an idle entry to be served at all.

It also wins only where several threads ask at once, and takes 1,300 lines, Linux 6.18, root, the machine's own PID
namespace, every possible core and a setting that is off by default.

Everything else could be kept. `experiments/io-uring.patch` passed the mount tests, and those of upgrades with
programs busy on four cores. Neither the history checker nor any kernel but 7.3 was run with it. Whoever tries again will need these,
which come from `fs/fuse/dev_uring.c` of 7.3 and of a stable kernel before it:

| the kernel | the patch |
|---|---|
| keeps no order between queues | All requests are still numbered from one counter. A write-back, a flush and an `fsync` wait for the missing numbers, and one that never comes is a killed write. |
| leaves an entry with a request until it is answered | A queue whose entries all wait gets another. |
| does not give a new entry what is already queued | A `statfs` on that core uses it once, and its answer fetches the next. |
| fails a request with `ECANCELED` if its entry's ring ends, and has no command to take an entry back | Before an `exec`, reads ahead in a hidden file fill every idle entry. The successor commits them, from buffers at the same addresses. |
| tells of no signal that came while a request was queued | Every waiting caller is watched in `/proc`. |
| keeps a ring while it is mapped, and with it the devices | The queues are in our own memory (`NO_MMAP`), which the `io-uring` crate cannot do. A killed host with a self-call under way could otherwise never die. |
| counts a thread that waits on a ring as waiting for a disk | `NO_IOWAIT`. Without it an idle host showed over 50% `iowait`. |

## Following, the second time

We had [removed following](one-thread-for-each-mount.md#serving) when only full hosts seemed to matter. It is simpler
with a thread for each mount, and keeps the one order of requests, so no promise depends on it.

- **Reading the caller's core can deadlock.** `/proc/PID/stat` waits for a lock that `exec` holds while it closes files
  and writes mapped pages back, which needs this very thread. The first design had that fault, and we found it by reading.
  The core is now looked up only during requests that `exec` never makes under that lock, and whose caller must wait.
- **Several threads** are not followed, as the roofline's last row shows. A run that ends within 16 requests doubles the
  run that the next one needs.
- **A large file that is read in order** is not followed either, so that reading ahead overlaps with the program.
- **New threads** inherit the core and the priority, and programs that they start would see one core. The runtime
  resets each thread as it starts.

## Starvation

A minder looks every millisecond, and restores a thread that has served nothing since. If a request was waiting, the
thread also leaves that core and only polls for the next 100 ms. The minder sleeps once every mount has been quiet for
20 ms. It first tries to raise itself, so a host that could not undo idle priority never takes it.

Nothing keeps a thread from being starved while it holds a lock that other mounts or a save need. That lasts until the
minder's second look. To see what it costs, a program appended and called `fsync` every 100 ms beside busy loops, and
another did the same, more slowly, in a second mount. Each cell is polling, then following, for two runs of 2 s:

| beside the program | its appends a second | their p99, ms | its longest `fsync`, ms | the neighbour's longest append, ms |
|---|---|---|---|---|
| 1 loop, both tied to one core | 12,500–13,500; 12,100–12,200 | 0.2; 0.3–0.4 | 12; 13 | 2.5; 3.2 |
| 4 loops, the same | 5,300–5,500; 4,800–5,200 | 4.0; 4.0 | 16; 16 | 4.7; 5.1 |
| the same in a cgroup with half a core | 2,300–2,400; 2,000–2,500 | 5.3–5.5; 4.3–5.6 | 70; 68 | 2.9; 3.3 |
| 4 loops in that cgroup, not tied | 1,500–1,700; 1,600–1,800 | 0.4–0.6; 0.5–1.2 | 100; 99 | 3.2; 4.7 |
| 16 loops on the 8 cores | 9,500–11,900; 7,600–13,900 | 0.2–0.5; 0.5–3.5 | 67; 60 | 18; 15 |

Without the 100 ms, the first row's p99 was 3.1 to 3.6 ms and the second row made 2,500 to 3,200 appends. The rows with
a cgroup were faster without it, at 2,300 to 4,000. We kept it, since it makes the worst case about that of polling.
