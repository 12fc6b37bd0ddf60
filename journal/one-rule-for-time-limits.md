# One rule for time limits

## Problem

A time limit decides a reward, so it must not charge a command for forklog's outages, and must not let an agent buy time or void a zero. Up to 0.7 the host and the Python client each inferred why a command was waiting. They sampled its threads, gave each request [a price](price-of-waiting.md), timed the store against its own best, gave the adapters a `grace` of nine limits, and probed each lease twice a second. That was about 2,200 lines, and about 40 files in `bugs/`. Seven wrong answers were still listed in the README, and several were the direct result of the fix for another:

| wrong answer | caused by |
|---|---|
| a sleeper outlasts its limit beside a daemon's slow saves | the price, which excused a container whose threads all slept |
| under the adapters it gets ten limits on a healthy store | `grace`, which mended the price's charge for ordinary `fsync`s |
| a busy command pays for every `fsync` | the sampling of threads, which kept the price from buying time for a computation |
| `timeout 8` inside a task counts each `fsync` | nothing of ours can stop a clock inside a container |
| brief stalls of a server count, and so do those of the store | the threshold of 2 s |
| a command's own reads pass for an outage | a link that is full looks like one that is cut |

The first four have one cause, which is that `fsync` waited for S3. Sealed sessions remove that wait. What is left is to say which of the remaining waits stop the clock.

## No exact rule exists

Call a rule *exact* if it gives every command the outcome that it would have had on a local disk with no faults. A rule sees only what has happened until it kills the command or lets it exit.

**1. No rule knows whether a wait mattered.** Take a limit of 6 s and the command `sleep 2; [ -e saved ] || sleep 6`, beside a daemon whose save is being held up. In one run the daemon would make `saved` after that save, and in the other it would not. On a local disk the first run exits 0 after 2 s, and the second is timed out. Until the save is answered, the two are the same in every system call. If it is answered after 10 s, both commands have by then taken the same branch, and both exit at 8 s. A rule that kills at 6 s is wrong in the first, and one that does not is wrong in the second. It cannot decide afterwards either: a plain `sleep 8` beside the first daemon leaves the same waits, and its right outcome is the other one. Only running the command again with no fault would tell. So every rule misjudges some command that has waited, unless it gives no score.

**2. No rule can give no score for every wait.** Every cold read waits, and a program chooses its reads. A rule that withholds the score for a wait that a program can bring about lets an agent that is losing void its zero. So the waits that withhold a score, or stop the clock, must be those that no program can cause, and all others must count.

**3. That line needs a threshold.** A server that is frozen for half a second, and a healthy store that takes half a second for one request, both give the host one late answer. S3 gives such answers now and then, and a program that makes enough requests is sure to meet some. By 2 they must count, and so the frozen server's does. A lower threshold only moves the line into the store's ordinary tail.

**4. Two kinds of trouble are on the wrong side of any such line.** A store that hangs on large requests and answers small ones sends the host the same bytes at the same times as a narrow link behind a buffering proxy, which a program can fill. By 2 that counts. And a link whose queue is longer than the time for which a node waits for a connection delivers nothing, just as a cut link does. To charge that would score every cut, so it is a stall, although a program may have filled the queue. Only a shorter queue or a limit on each lease's traffic removes it, and neither is a rule of the clock.

So a rule can only choose its errors. This one never lets a program gain by a wait of its own making, apart from that last case, and reports every second that it leaves out.

## The rule

A limit runs by the wall clock until the command exits, less stalls. A stall is a second or more in which something of the lease waits for the store or a server, and that service gives the host no sign of life. A frozen or upgrading host is one too. `crates/hosting/exec/src/clock/stalls.rs` has the arithmetic, with no I/O, and its tests run under a virtual clock.

- **The host counts, once for each lease.** One thread looks ten times a second, and touches no lease while every service answers. A command's clock only subtracts two readings. Each outcome carries the lease's total, so the adapters learn of a daemon's stall from the next reply, and need no probe.
- **A young silence is in doubt.** Its waits are left out for now, and count again if the service answers. So a limit never runs out in the first moments of a stall, and a loop of saves overruns by one request at most. A command that exits in that time is still `timed_out`.
- **A second is enough only if the link is known to [delay and drop nothing](bugs/waits-that-the-rule-of-stalls-misjudges.md),** or a request was refused. Otherwise it takes 2 s, because [the signs of a full link](silence-and-errors.md) need that long to come back through its queue.
- **A request that is given up no longer outweighs those signs.** A program can starve a connection, but cannot make a store refuse.
- **Servers list their recent stalls in a header.** A `get` or an outcome that waits at a server for a frozen store fails nowhere, and the host has long since answered. Each server already pings its peers and reads the roster, so it knows.
- **A server tells a host of [the cuts that only it can see](bugs/a-short-cut-before-a-host-is-scored.md),** and the host counts them unless its own load may explain them.
- **No timeout runs during a wait that a program can cause.** A call behind [the lease's own save](bugs/a-long-save-voids-a-cancelled-command.md) is told to ask again, and the client's timeouts stop while its event loop is blocked.
- **The client reports what it knows:** when its attempts were failing, and which listed stalls overlapped its calls.

## Options

These lost by reasoning, and were not built.

| option | what goes wrong |
|---|---|
| stop the clock for every wait, up to a bound | a loop of `sync -f` buys that bound on a healthy store |
| any stall makes any outcome `interrupted` | a failover voids every command that had a save under way, although its result is sound. Callers get the seconds, and choose |
| run a timed-out command again if it waited for over a tenth of its limit | a turn would be repeated unasked, and an agent could buy a second try |
| match each wait with the one service that it needs | a rename can wait for a save, and a save for a read, so the mount would have to trace causes. The match is only by shard. It errs only during a real stall |
| stop the clock while an open input is empty and the servers are silent | every command that inherits a pipe would gain time in an outage. 0.7 gave that time on credit, and had three bugs there. Such a timeout is now `interrupted` |
| the leader tells the host how long it held an answer | it misses a frozen leader, and reads that never reach a host |
| the client subtracts the host's time from its own | an agent can fill the host's link, and a busy event loop looks the same |
| count all of a failed read of output | such a read waits for up to 10 s anyway, so a graceful move of a shard would void every trial with a long command. It counts for no more than the call took beyond the command's own run |

## What it costs

- An open session pays for each `fsync` in full, where a slow one cost 100 ms. So does a trial under `FORKLOG_FSYNC=wait`.
- The adapters now give no score after 2 s of failing calls, even if no limit ran out. 0.7 scored such a trial.
- Harbor's uploads and downloads count against its limits, as `docker cp` does.
- Every command makes one more exchange with its host, on a Unix socket, for the lease's total. That was not measured.
- A lost lease is noticed at the trial's next call, and no longer within half a second.

## Cuts of one to two seconds

By the rule, a second is a stall. But a cut that lets no packet through is counted only from 2 s on, and one between a server and a host from up to 1.8 s. We asked whether that is a bug.

It is where the rule's two halves meet. A container with a network can send a burst of datagrams into a long queue. Nothing answers those, and until the queue has drained the host hears nothing at all, just as in a cut. The first sign of a queue is a probe that comes back late, and for a queue of under 2 s that is also when such a cut would have ended. To count from 1 s would let that program void its score, and the second half of the rule goes first. So it is a stated limit. It can change a score only if the command ends within 2 s of its limit.

## What is next

1. Count a cut from 1 s on a host that has no container with a network and no transfer under way, where the argument above does not hold. That needs a server to probe sooner than after 0.8 s.
2. Pace [containers' own traffic](bugs/containers-traffic-fills-a-narrow-link.md), as [the host's is](narrow-links.md).
3. Let somebody who wrote none of it try to fake [a cut before a host](bugs/a-short-cut-before-a-host-is-scored.md), with bursts into a long queue.
