# Keeping a host from filling its own link

## Problem

A program chooses what its host reads, saves and prints. On a narrow link that filled the queue, the host's calls really failed, and the program lost its score or its lease. [Reads already gave way](bugs/waits-that-the-rule-of-stalls-misjudges.md#own-reads-on-a-narrow-link) down to one connection. But one TCP connection fills any queue by itself. Only reads were known to do this. We tried saves and output because the cause is the same, and both did it too.

## What was built

Each way has its own cure, since only the sender can pace.

| traffic | cure | where |
|---|---|---|
| reads | Once the link is full and carries under 400 KB/s, reads take turns, in ranges that cross it in 100 ms, and it rests for as long after each. The size is kept between commands, and grows by a quarter while pieces are quick | `flow/narrow_link.rs` |
| saves, and anything else that the host sends | Connections whose backlog advances at under 400 KB/s get `SO_MAX_PACING_RATE` at 70% of that. Every 5 s the pace is raised until the link falls behind | `nodes/send_pacing.rs` |
| output | It shares one HTTP/2 connection with the server's probes, so no pacing helps those. The server now takes a large answer that is arriving for an answer | `last_bulk_from` |

A link that is wide meets none of this. On a narrow one, reads get under half of it, in up to five requests a second, and saves about three quarters.

## Measured

These are runs with no outage, of a command with a limit of 10 or 20 s, on a machine loaded to three times its cores. It uses BBR. The link is the host's alone unless the row says otherwise.

| traffic | link | queue | before | after |
|---|---|---|---|---|
| 16 reads | 1 Mbit/s | four packets | 2 of 10, and 0 of 1 again | 34 of 34 |
| | 256 kbit/s | 3 s | 0 of 1 | 2 of 2 |
| | 1 Mbit/s | 10 s | not run | 1 of 2 |
| | 64 kbit/s, after 3 s at 500 | 30 s | 0 of 1, with the lease lost | 7 of 7 |
| | 64 kbit/s, without notice | 30 s | 0 of 1 | 0 of 2, with the lease lost |
| | 1 Mbit/s, shared by all, without notice | 3 s | 0 of 5 | 0 of 3 |
| a save of 60 MB | 1 Mbit/s | four packets | 0 of 2, with the lease lost | 10 of 10 |
| | 1 Mbit/s | 2 s | 1 of 2 | 2 of 2 |
| | 8 Mbit/s | 20 ms, or 2 s | 4 of 4 | not run |
| output | 1 Mbit/s | 2 s, or four packets | 0 of 6, with saves' pacing already there | 10 of 10 with 2 s |

## What failed

- **One connection does not find a queue of four packets.** Four full packets leave 194 of its 6,250 bytes, and a SYN fits. The kernel counts no loss either, if the queue is on the sender's own machine. Detection took from 0.6 to 5.4 s, and 1 run of 12 had an outage. Eight connections at once found it within 1.8 s in 24 of 24. They are made only while reads are slow.
- **A `watch` channel for the size of a piece reshuffled the simulation,** which never has a narrow link, because waiting on one draws from the runtime's generator. One seed then reached no deadlock where its test expects one. A `Notify` draws nothing.

These lost by reasoning.

| option | why not |
|---|---|
| pieces whenever reads are slow, with no sign of a queue | a storm's hosts each get a small share of the store, and would all multiply their requests |
| each piece as a transfer of the limiter's | hundreds of reads would advance in step, and none would end for minutes |
| pace an upload's body | the kernel has up to 4 MB of it before anything is known |
| start each command's output with small answers | every command that prints over 32 KB would pay up to four more round trips, on any link |

## What remains

A link can narrow without notice, to a rate *r* with a queue of over 3 s. The bytes *b* that the host has already asked for then hold every packet up for *b*/*r*, and the host learns of *r* only from those bytes. In the case that all nodes share, the queue held 325 KB at our first look and had dropped 1,836 packets. To keep *b* under 3 s of 1 Mbit/s at all times, a healthy host could read 12 MB/s from S3, and 0.8 MB/s for 64 kbit/s. It needs a hundred times that. To judge the silence otherwise, a server would have to wait *b*/*r* for a dead host, and no bound on *r* is known.

So that case ends with no score, and never with a wrong one. It stays a known issue, because a program's reads bring it about. On a link that is always narrow, the first slow read tells the host, and that is usually a container's start.

The shared case lasts longer than it needs to. The reads' bytes were gone after 9 s, but by then the two servers' retries, on some 200 connections, kept 1 Mbit/s full by themselves.

### That is no proof

It was checked again, by a reader who had not written it, so that the case could move to the manual's limits. It holds only for a link that narrows *while* a burst is on its way. The known issue, and its test, have a link that narrows while the host is idle, and three steps fail there.

1. **Bytes need not be few at all times,** but only until the link has just shown that it is wide. A host could begin each burst that follows a rest with small pieces, and double them at each round trip, as TCP does. From 24 KB to 16 MB that is ten round trips, or 0.3 s at S3's 30 ms, and no cap on its rate. That is a real price for every cold start, but it is a trade and no impossibility. `test_a_host_that_knows_its_link_is_narrow_fills_no_queue_however_long` shows that a host which begins with pieces survives 64 kbit/s behind 30 s.
2. **A server need not wait to judge.** That is needed only to keep the lease. If the lease survives, the score is lost to the caller's `outage_seconds`, and the host could afterwards say that its own load explains them, as it does for [a cut](bugs/a-short-cut-before-a-host-is-scored.md).
3. **Part of the outage is the servers' own retries,** by the measurement above, and those can be bounded.

So the case stays a known issue, and no longer claims a proof. None of the three remedies was built.

## Other traffic

[Reads from peers](bugs/reads-from-a-peer-fill-a-narrow-link.md) filled the link too, and now give way. [A container's own network](bugs/containers-traffic-fills-a-narrow-link.md) still can.
