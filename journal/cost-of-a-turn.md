# What a turn costs

A turn is `exec --sync` of a 4 KB edit. The goals are 45 ms on an idle shard, and 75 ms with a p99 of 150 at 190 turns a second. The [last figure](output-gates.md) was 65 to 78 ms, from a build without optimisation on a busy machine.

## Where the time goes

`forklog bench turn --scale full --python PYTHON`, a release build, runc, no TLS, on five cores of an AMD EPYC and on tmpfs. Ranges are over three runs, of 100 idle turns and 1,900 busy ones each.

| idle shard, p50 ms | | how it is known |
|---|---|---|
| the call, and a shell that does nothing | 5.6–5.8 | `--profile none`, with no edit and no save |
| a second program, the edit, the count of processes, the cut and the append | 5.6–6.6 more | `--profile none`: 11.2–12.2 in all |
| waiting for the store | 37–38.5 more | the `s3` profile: 48.3–50.6 in all |
| the limit: the first row and one PUT | 36 | |

So three quarters of a turn is one wait, and it is not one PUT of 30 ms. A commit waits for a slot and for its spare, and the slower of two PUTs takes 39 ms at the median. The confirmation's GET is hidden behind them. On a busy shard a turn also waits for the rest of the slot in flight, and takes 79 to 88 ms. Both are within twice their limits, of 36 and about 51.

## Sending each write twice

The three variants ran side by side, on cores of their own. A variable of the environment chose among them, and the switch below was written afterwards, with the same rule as the third.

| | as it was | each slot twice | each slot and each spare twice |
|---|---|---|---|
| idle, p50 ms | 50.6, 48.3, 49.4 | 48.1, 45.5, 47.8 | 45.1, 42.5, 41.4 |
| the same from Python | 52.1, 55.1, 50.4 | 47.2, 52.1, 49.8 | 42.7, 46.7, 46.3 |
| PUTs for an idle turn | 2.3 | 3.3 | 4.2 |
| busy, p50 ms | 81, 88, 79 | 82, 85, 81 | 72, 79, 69 |
| the same from Python | 78, 86, 79 | 76, 84, 75 | 67, 72, 70 |
| its p99 | 157, 166, 150 | 148, 146, 163 | 127, 128, 148 |
| busy, p99 from Rust | 158, 389, 291 | 166, 412, 281 | 150, 384, 203 |
| PUTs for a busy turn | 0.34–0.36 | 0.38–0.40 | 0.55–0.62 |

The last row of times is far worse in two runs, for all variants at once, so the cause is probably the machine: a benchmark of transfers ran beside them. I did not find it.

Doubling only the slot gains almost nothing, since the spare then decides. Doubling both takes off 7 to 10 ms, and about meets the goals. It costs 60 to 80% more PUTs: at 6,000 turns a second, about $600 a day more, for 0.05% of a turn that an agent takes 20 s over. So it is `forklog server --twin-writes`, and is off. It also assumes that two PUTs' delays are independent, which the stand-in makes true and S3 may not.

Two ideas were dropped on paper. Letting the next slot leave before the last one's spare is stored shortens the queue, but sends more slots, so it lies on the same curve of cost. Not waiting for the spare gives up what it is for.

## The command line

It adds 9 to 12 ms, and 9 of those with no store at all: a process, its runtime and a new connection. If its input was a terminal or a pipe, `exec` answered at the command's start, waited for the store, and needed a second call that waited again. The leader now asks the host once more before it answers, as it did after a little output. With a pipe a turn takes 63 to 66 ms, against 57 to 63 with no input. The old way was timed only on a busy machine, where it took 23 ms more. A command that *reads* its input still waits for the first answer. Sending a ready input within `exec` would spare that, but a repeat of the key could then differ from the first call by a race.

## A Python trainer

It spends 0.95 to 1.3 ms of CPU on a turn, against a goal of 0.3. A turn makes 790 Python calls. By `cProfile`, about 45% of the time is aiohttp's, and the rest is spread over retries, clocks, stalls and the command's handle, with no part above a tenth. A prototype with no HTTP library had saved 60% of a lighter client. So the goal needs the turn's loop outside Python, which the Rust client now has, behind a binding. That is not begun. Until then, 6,000 turns a second take seven processes or more.

Python now sends a lease's calls to the leader that an earlier answer has named. In a run on a cluster, seven in eight of its commands had been passed on. The gain is not measured here.

### Trimming it

[`trainer_cpu.py`](experiments/trainer_cpu.py) runs 256 turns at once against a server that only answers. The machine had a load of 60 to 100 on 32 cores, so only neighbouring runs can be compared.

| µs of CPU, on Python 3.11 | |
|---|---|
| a turn as it was, with 877 Python calls | 642–787 |
| with one aiohttp session for all calls, and not one for each | 574–665 |
| also with the first answer taken at once, and no generator for limits and clean-up: 697 calls | 388–514 |
| both ends again, later and alternately, nine laps each | 641–800; 481–654 |
| both ends at a load of 15, three runs each | 595–714; 431–468 |
| aiohttp's own floor | 139–180 |
| the floor of `httptools` on a bare connection | 21–29 |

So the gain is a fifth to a third. On a real cluster at that load, one process drove 1,016 turns a second at 0.67 ms each, and was not the limit. **The goal of 3,000 is missed:** 450 µs allow about 2,200. `httptools` would save 130 µs more, which about meets it, but it is only a parser: the pool, its expiry and replies with no length would be ours, beside aiohttp's. The other 300 µs are spread over some 60 functions, none above 15 µs.

The shared session first broke the adapters' clean-up at exit. A finalizer detaches it, so that aiohttp does not log a client that was never closed, and that ran before their handler. A detached session is now replaced.

## Not done

- A turn on an overlay, and one with TLS, were not timed. A sealed one on FUSE takes what an open one does: 61.5 ms against 60.5, on a busy machine.
- The command line added 12 to 14 ms there, and 6 with no store, against a goal of 10. Nothing more was tried.
- The 6 ms between the command's end and its PUT are not split further.
- Python does not act on the header `forklog-busy`, and learns no leader from calls that share an HTTP/2 connection.

The other calls are in [the next entry](pauses-imports-and-exports.md).
