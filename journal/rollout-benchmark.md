# A benchmark of the step as a lab runs it

## The problem

`bench storm` stops its clock at `git status` and a `cksum`, through `enter`, on the host's own
machine. A lab does none of that. Its trainer is on another machine, uses the Python client and
`exec`, and runs interpreters and compilers from a task image. A trial by hand had shown such an episode
at 1.5 times overlayfs, and wrong results that no benchmark could have seen.

The README also said that we were 2.1 times faster than the baseline. That held only because the
stand-in store had one machine's link, some 450 MB/s. With no such limit the warm baseline won, 0.91 to
1.07 s against 1.41 to 1.67.

## What checks the answers

| option | why not, or why |
|---|---|
| expected outputs written into the benchmark | They would tie it to three versions of three projects, and nobody could add a task |
| forklog's first child as the model for its siblings | It would agree with any fault that all children share |
| **the rival as the model** | It runs the same commands on the same bytes with none of our code, and has to run anyway |

So every case runs the rival, the faulted ones too. A saved state is checked by forking it onto whatever
host the cluster chooses and describing the project there. Build caches hold times and differ from run to
run, so they cannot be compared with the rival's. For those the copy is compared with the live mount.

## A wide store on separate machines

One stand-in cannot be wide. We considered a stand-in on each host, which would charge the baseline's
hosts for serving it, and extrapolating from one machine, where the inode lock decides both sides. Instead
the baseline also runs with its archives spread by hash over more stand-ins (`--wide-stores`). Forklog
keeps its one store, which is not its limit.

## What went wrong on the way

- Two winners of the released build conflicted on `/tmp/log`, in the benchmark's first run. That was a
  known fault, and its figures below were taken with `/tmp` and `/root/.cache` excluded.
- The rival's devices were first made in its upper directory, which then could not be archived.
- The first search looked for a word that one project lacks, so `git grep` exited 1. It now also
  looks for a word that the parent wrote. `bench storm` had the same fault, when a parent replaced the only
  file with its needle.
- We guessed that the episode would be 1.5 times the rival's, as in the trial. With three languages it was
  2.1 to 2.4 times.

## Where 3345043 stood

Eight hosts of 8 cores, 224 children, p50 / p99 in seconds, the first of two warm rollouts:

| | 3345043 | overlayfs |
|---|---|---|
| ready | 0.61 / 1.36 | 0.58 / 1.43 |
| search | 3.96 / 12.6 | 0.59 / 1.46 |
| load | 3.81 / 7.82 | 2.12 / 6.34 |
| test | 4.23 / 11.6 | 2.62 / 6.58 |
| edit | 0.26 / 0.79 | 0.09 / 0.27 |
| the episode | 14.6 / 23.6 | 6.2 / 10.6 |
| CPU-seconds a child | 4.35 | 2.27 |
| MB a child | 205 | 16 |

Hosts are short of CPU throughout, so a step's time also shows what its neighbours' steps cost. Cold, ready
took 4.7 s at p99 and the episode 18.0 / 28.6.

## Both data paths

The benchmark now plays each case on sealed sessions with an overlay, on sealed ones with FUSE and on open ones, and
saves with each command. Each kind has its own run of the rival right after it, since the rival's time wanders by a fifth.

These are single runs of the Django image with 32 children on two hosts. The servers, the store and the trainer
shared the same 8 cores of an EPYC. Times are in seconds, and the rival's are in brackets.

```sh
taskset -c 0-7 forklog bench rollout --scale full --hosts 2 --parents 2 --tasks DIR --python python3 \
    --runtime crun --case first,shell --sessions overlay,fuse
```

| crun | ready, p99 | the episode, p50 | over the rival |
|---|---|---|---|
| cold, overlay | 1.41 (1.17) | 6.58 (6.13) | 1.07 |
| `first`, overlay | 0.72 (1.18) | 7.13 (5.96) | 1.20 |
| `first`, FUSE | 0.45 (1.12) | 8.08 (5.02) | 1.61 |
| `shell`, overlay | 0.71 (1.23) | 5.97 (5.82) | 1.03 |

The next table is worth less. Three clusters ran side by side on 8 cores each, with runc and `--contained-rival`. The machine
waited 119 s for its cores, and a time limit ended the runs after one or two rollouts each.

| runc | ready, p99 | the episode, p50 | over the rival | over the rival under runc |
|---|---|---|---|---|
| cold, overlay | 1.50 (1.46) | 9.26 (6.59) | 1.40 | 1.10 |
| warm, overlay | 1.55 (1.45) | 11.80 (6.63) | 1.78 | 1.33 |
| cold, FUSE | 1.78 (1.91) | 14.72 (7.91) | 1.86 | 1.36 |
| cold, open | 1.65 (2.14) | 15.62 (7.43) | 2.10 | 1.42 |

That the warm rollout was slower than the cold one is unexplained. Run `warm` alone on a quiet machine before trusting either.
No run has given a child's memory, which is counted for the whole machine.

[A later entry](overlay-speed.md#the-cases) mends `install` and `database`, and has their figures and those of `searched`.

| not working, or not run | what is known |
|---|---|
| `install` | Its image fails at `npm ci --offline` with `ENOTCACHED`, if it was built against another registry than npm's default. Ship the packages as tarballs |
| `database` | Its image has no `/var/run/postgresql`, so the server cannot start. Give it `-k /tmp`, and the clients `PGHOST` |
| `searched`, `dense` | They have never been run |
| `--contained-rival` with crun | crun refused to start the rival's container, probably for the machine's hybrid cgroups, which hosts hide from it |
| how long a writer stands still in `install` | Nothing measures it yet |
