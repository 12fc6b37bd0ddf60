# Where a storm waits

## The problem

`bench scale` passed at a hundredth of its size. The first full run, with two servers and 3,000
simulated hosts on separate machines, collapsed, and failed its own check:

1. Each server started all its mounts at once: 40,000 calls with 4 KiB of tail each, and as many
   `Prepare` hints with the same tail again. Those machines' links carry about 100 MB/s.
2. The server pings a host whose mount is slow, and moves the session if the ping takes 0.8 s. The
   pings queued behind the mounts. Each server moved about 10,000 sessions off healthy hosts, which
   meant more mounts.
3. Clients sent a second copy of each call after a second. A copy mounts everything again.
4. The servers' pings to each other queued too, so one dropped the other and took its shards.
5. Some children whose paths had been returned were then fenced, and reading them gave `EIO`. We
   think that a late copy reached the new leader, which could not know that an answer had gone
   out, and moved them. No saved write was lost, but a caller lost a mount for no reason.

The servers' cores were idle a third of the time. Every one of these steps is a sound reaction to
a dead node, set off by our own queue.

## Options

| option | verdict |
|---|---|
| longer timeouts | Moves the cliff to a larger storm, and slows every real failover. Not built. |
| refuse calls past a limit | Turns one queue into thousands of clients backing off at random, so the slowest child, which is what counts, gets slower. Not built. |
| trust no silence while many mounts are under way | Kept, but it leaves the queue in the network, in front of heartbeats and commits. |
| queue in the server, in order, with a bound on the sessions under way | **Kept.** |

The bound is 3,072 sessions. Each is under way for about a tenth of a second, so it allows some
30,000 resumes a second, and it puts at most 14 MB of such tails on the wire. We did not try other
values. With it came three smaller changes:

- A busy server sends no hints.
- A client sends no second copy while the server that has the first is answering other calls. A
  frozen server answers none, so failover is as fast as before.
- A repeat moves no session whose path [its caller may have](fencing-hosts.md#when-the-chosen-host-is-dead).

The same run then served 80,000 resumes in 1.6 to 2.6 s, as each of eight load generators saw it,
with no session moved. [performance.md](../docs/performance.md) has the final figures.

## A wrong guess

We expected the limit to be the shards' commits, and had made forks and acquires share one. The
commits were never the limit. At two servers the cores were three quarters idle.

## Why residents' syncs slowed

Their p99 in the storm was 3 to 5 times that in calm, and more servers did not help. A profile on one
machine showed the servers at under half a core each, and 63% of the simulated hosts' time in one
function: each new mount scanned all the pack writers of its process, under a lock that reads need too.
A real host has dozens, but one process there plays up to 3,000 hosts. With that scan made rare,
`bench scale --scale full --share 2` went from 17.6 s to 1.6 s, and the ratio from 40 to 1.9 (one run
each). The servers' own profile has no function of ours above 1%.
