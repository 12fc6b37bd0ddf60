# Output gates

## Problem

An `fsync` is a commit to the object store, about 45 ms on S3. PostgreSQL's start after a fork took 33 s, `dpkg -i` of one package 44 s, and 100 SQLite commits 17 s. Tasks and their limits were made on local disks, so right solutions ran out of time. We had answered that with rules that gave time back ([price-of-waiting.md](price-of-waiting.md)), and had [a proof](bugs/tasks-own-limit-counts-fsync.md) that no such rule can help a limit inside the task.

The proof assumes that a write must be durable when its `fsync` returns. What a caller can check is weaker: that it is durable before the caller *hears* of that return. A lease's processes die with its host, so none of them can be a witness.

## Options

The figures of this section are a prototype's, on the `s3` profile and a busy machine, three runs each.

| | PostgreSQL's start, s | 100 SQLite commits, s | verdict |
|---|---|---|---|
| a local disk | 0.2–0.4 | 0.2 | |
| wait for each save | 32–34 | 17–18 | stays for sessions that have a path |
| the same, with the log in a low-latency bucket | 7.1–7.7 | 4.9–5.2 | still 20 times a disk, and in one zone |
| [start a save and return](background-fsync.md) | 0.4 | 0.2 | lost writes that it had told of, on every way out |
| a quorum of peers' disks | not built | | keeps the literal promise, but preemptible hosts become a second durable store, which each takeover must seal and read |
| **return at once, and hold outputs** | 0.5–1.4 | 0.3 | chosen. In 224 kills of a host, nothing that had been told on ten channels was lost |

## What the idea got wrong at first

- **Not everything passes through forklog.** A reader of the mount's path saw a lost write in all 224 kills, and the kernel's caches answer such a reader without asking us. Hence *sealed* sessions, which have no path. Attaching a path on demand (drain the gate, then wait for ever after) was considered and left out: a fork with `--no-sealed` does the same with no second state.
- **A plain gate can be slower than waiting.** Beside an unrelated program that syncs, each network round trip took a commit, and 3,400–5,100 requests a second fell to 19–23. With turns it was 710–1,800.
- **A held ARP request fails connections.** After 3 s the kernel gave `EHOSTUNREACH`. The helper's two addresses are now permanent neighbours.
- **Telling the container's callers from others** by the depth of their PID namespace missed gVisor's. With no path there are no others, so nothing is recognised.

## Decisions since the prototype

| question | choice | why |
|---|---|---|
| Does `syncfs` run ahead too? | Yes | The prototype let it wait, and a loop of `sync -f` then kept a lease waiting for 93% of a limit. |
| How does a shim ask about frames? | One byte on a socket to the host, for each batch | The prototype read an attribute of the mount. That counted as `read_seconds`, and a data path that is not FUSE would not have it. A shared page of counters would save the round trip, but a stale page after a host's upgrade would be an open gate, whereas a closed socket is a shut one. |
| What if a save outlasts the caller's timeout? | After 12 s a poll gets an answer that says nothing, if uploads have advanced | A timeout bounds waiting, and not work that advances. The 12 s count from the call's arrival, so that the moment tells nothing about the command. |
| May a repeated call starve? | An output that was given up after a second takes a turn | Each repeat reads a newer count. Beside a program that never stops syncing, and saves that are longer than the caller's patience, it would never be answered. |
| What bounds held answers? | 256 MiB for the host | Past it the answer is `unavailable`, which also passes the gate. The shim still has the output. |
| What about a save that makes no record? | It confirms the lease before it opens the gate | It has asked no server, and would succeed on a zombie. |
| Where does another data path plug in? | `Mounted::report_syncs` | The gate only needs to know, before each output, whether a sync may have been called. |

Two things pass ungated on purpose. When a dead container's helper is ended, its peers see their connections close. A host's death closes them in the same way, so a peer that then finds the write lost has seen nothing that a crash does not explain. And `sync(2)` reaches every mount of the machine, so one container's call counts as a sync of each sealed lease beside it. That costs their next output a commit, and loses nothing.

## `exec --sync`

An earlier form had the host hold the outcome, save, and then tell the shim the position, with a table of saves under way. Now the shim saves before it sets the outcome, so the position is kept under the key with no further state.

The leader needed no change for the save's commit to confirm the lease. Its confirmation runs beside the call, and is satisfied by the first of a read of the store or any later slot, of which the command's own record is one. An empty save and a repeat are confirmed by the read.

## Measured

`experiments/sealed-timings.py`, on the `s3` profile under runc, as the Python client sees it. Open and sealed forks ran alternately, three times each. It was a build without optimisation, on 32 cores whose load average fell from 70 to 19 meanwhile, so the sealed figures are upper bounds.

| | open | sealed |
|---|---|---|
| PostgreSQL's start in a fork of a running one, s | 33.9, 32.7, 32.8 | 0.30, 0.29, 0.23 |
| 100 SQLite commits, s | 18.2, 17.3, 18.2 | 0.08, 0.13, 0.13 |
| a command that writes a file, p50 ms | 31, 27, 30 | 29, 32, 32 |
| that command and then `sync`, p50 ms | 92, 76, 74 | 80, 84, 75 |

A turn was timed later, in the same way, under a load average of about 100.

| p50 ms | open | sealed |
|---|---|---|
| a command that writes a file | 36, 41, 36 | 38, 39, 36 |
| that command and then `sync` | 108, 93, 97 | 100, 93, 91 |
| that command with `sync=True` | 67, 78, 65 | 75, 71, 76 |

So `--sync` saves about a quarter, and misses the goal of 45 ms there. It has not been profiled, nor timed with an optimised build on an idle machine.

The network's speed was not measured again. The prototype, which also asked once for each batch of frames, had about half of an open session's.

## How it is tested

`scenarios/sealed/test_ways_out.py` holds each pack for 2 s while the log works, so that the leader's own confirmation cannot stand in for the gate. It kills the host the moment that it hears, on each way out and under each runtime. A background `fsync` is the same lease with no gate, and the same test must lose the write there. With `OutputGate::pass` changed to return at once, all 23 cases lost their write.

gVisor's network was not tested, since this `runsc` refuses it on this kernel. Its frames leave by the same interface.
