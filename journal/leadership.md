# Who leads which shard

## The problem

Fences make any answer safe, so this is only about speed: move a failed server's shards in under
3 s, and do not move them otherwise. The hard case is two servers that both reach the store but not
each other. Each sees the other as dead, and they can trade fences for ever.

## Options

| option | verdict |
|---|---|
| Each server hashes shards over the peers that it can ping | No shared state, and in a partition both sides lead everything. |
| Leases renewed in the store | An idle cluster writes twice a second for each server. A server that reaches only the store keeps its shards while nobody can use them. |
| Pings, and one roster changed by compare-and-swap | **Chosen.** The store settles each dispute once, and a calm cluster only reads. |

## The rules, and the case behind each

They are in `cluster/watchman.rs`, which does no I/O.

- **Silence is counted in the server's own ticks.** By a clock, a server that was starved or frozen
  would wake and drop all its peers.
- **A server that reaches nobody waits twice as long.** With two servers, the one that is cut off is
  as likely to win the swap as the other. So each asks a few hosts, and the one that gets an answer
  acts first.
- **An outsider joins only when every member can call it back.** A one-way link would otherwise have
  it join and be dropped in turn.
- **An outsider that reaches no member writes a doubt, and takes over if nobody clears it.** Pings
  cannot tell a partition from the death of the last member; the store can.
- **A peer that has lost the store is dropped only by one that has had it for a while.** After an
  outage, the first server to get through would otherwise drop the rest.
- **A forwarded call follows the roster.** A frozen leader never answers, and the call goes to its
  successor without waiting for a timeout.

## Figures

`cargo test -p forklog-sim --test failover -- --nocapture`: every shard under load, 40 seeds of two
and three servers, S3's latencies, simulated time. The figure is the longest that any call took.

| the server is | median run | worst run |
|---|---|---|
| stopped with SIGTERM | 0.37 s | 0.50 s |
| killed | 1.31 s | 1.54 s |
| frozen | 2.07 s | 2.28 s |
| cut off from all but the store | 2.07 s | 2.28 s |
| unable to send | 2.08 s | 2.31 s |
| unable to receive | 2.04 s | 2.25 s |
| cut off from its peers alone | 1.10 s | 2.13 s |
| cut off from the store | 2.24 s | 2.52 s |

A kill first took 2.22 s, and 2.74 s at worst; real processes agreed (2.21 s in `bench preempt`). Two
changes brought it down. Refused pings now count for more than silence, since a starved server never
refuses. And a call that cannot reach the leader waits on the forwarding server for the successor,
where it used to go back to a client that was by then backing off for 500 ms.

In each run no shard moves again for 30 s, and the server has its share back within 6 s of being
mended. No shard moves during 3% store errors or a five-minute outage.

## What falls short

A server that is silent for 1.5 s loses its shards, even if it was only starved of CPU. A longer
limit would not fit in 3 s. If the last member dies while the only other server is partitioned from
it, the doubt adds a second.

## Many shards at once

Three servers with 1,024 shards did not come up in 45 s on a machine with a load of over 200. Each began
all its takeovers together, their reads were hedged, and the servers kept replacing each other in the
roster. With 32 takeovers at a time the same cluster was ready in 8 s. No other bound was tried.
