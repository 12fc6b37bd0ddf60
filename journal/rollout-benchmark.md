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
