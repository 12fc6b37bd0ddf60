# What a call costs a server

## Problem

A bad day is bound by the servers' CPU: see [the seven faults](bad-day.md). The goals are a third of release 0.7's CPU for a
save and for a takeover, and a quarter for a turn. **They are missed.** The changes here take off about a fifth.

## How it was measured

`bench cpu --scale full --server-cores 4 --seconds 12` plays a quarter of the lab against two servers, with TLS between nodes
and to the store: 750 simulated hosts, 30,000 sessions, 8 shards and 1,500 calls a second. It reads the servers' CPU time, and
takes off what they spend when idle. A save has 10 KB on average. A turn is one `exec --sync`, with a simulated shim.

One release build had a throwaway switch for each change. Three settings ran side by side on a virtual machine of 32 cores of an
AMD EPYC, each with a new seed. Other tenants took a varying part of that machine, and equal settings differed by up to 40%
between rounds. So **compare only within a round**, and take a difference of under 10% for noise.

| round | switched on | save, µs | turn | takeover |
|---|---|---|---|---|
| 1 | nothing | 968 | 1,851 | 1,389 |
| 1 | one hash, referrals | 859 | 1,570 | 1,027 |
| 1 | middleware built once, one revocation | 942 | 1,791 | 1,423 |
| 2 | the first eight changes | 645 | 1,183 | 1,047 |
| 2 | those, and thin LTO | 643 | 1,184 | 913 |
| 2 | those, and huge pages | 618 | 1,136 | 858 |
| 3 | those, and freed memory kept for 10 s | 587 | 1,176 | 1,005 |
| 3 | those, and both of the last two | 517 | 1,098 | 930 |
| 3 | those, and no twin | 551 | 1,143 | 1,029 |
| 4 | nothing | 831 | 1,875 | 1,522 |
| 4 | one hash | 641 | 1,697 | 1,480 |
| 4 | all | 628 | 1,541 | 1,354 |
| 5 | nothing | 899 | 1,584 | 1,098 |
| 5 | middleware built once | 904 | 1,569 | 1,055 |
| 5 | all | 723 | 1,197 | 797 |

"Nothing" is close to `3d8c0893`, and not release 0.7, which was not run. It keeps three small changes that had no switch: layers
that are not cloned deeply, slots encoded at their size, and batches of undelivered revocations. "All" includes a pacer of
resumes that was [later removed](busy-servers.md#pacing-resumes-which-failed).

## Where the time goes

These are shares of a profile from before the changes, at an eighth of the load on a busy machine. Each sample counts for the
first stage in this order that is on its stack.

| stage, % | save | turn | takeover |
|---|---|---|---|
| MD5 and SHA-256 | 17 | 12 | 0 |
| page faults, and giving pages back | 10 | 9 | 14 |
| system calls on sockets | 9 | 11 | 8 |
| parking and waking threads | 6 | 3 | 5 |
| TLS's ciphers | 2 | 2 | 1 |
| copying | 4 | 4 | 3 |
| checkpoints, collection, heartbeats | 8 | 6 | 5 |
| the S3 client and the slots' driver | 8 | 5 | 3 |
| handlers and the ledger | 6 | 10 | 18 |
| HTTP/2 in both directions, axum and our transport | 21 | 31 | 33 |
| tokio's scheduler and timers, and the rest | 8 | 9 | 11 |

The floor for a save was estimated at 80 µs, from bare sockets and the bytes that must be copied. We are at eight or nine times
that. What stands in the way is that no stage is large: with the hashes gone, no function has over 7%. A save also sends 63 KB
to the store for its 10, as a slot, its twin, its spare and a checkpoint.

## Each change

**One hash: a save costs 23% less** (round 4), as the profile foretold. Stores ignore the hashes that they do not know, so a client
must not just choose the cheapest. The start-up trial now sends its damaged body under CRC-64/NVME, SHA-256 and MD5 in turn, and a
server keeps the first that is enforced. The first draft stopped there, and a scenario caught its hole: a store that checked only
the CRC passed, while hosts, which make no trial, still sent the other two. So the trial first requires what hosts send. Hosts
still hash each pack twice. S3 itself was not tried.

**Referrals** were never measured alone. With one hash they took 15% off a turn and 26% off a takeover (round 1), where one
hash alone took 9% and 3% (round 4). That was with two servers, where half of the calls are forwarded, and with eight servers seven in eight are.
The answer to a forwarded call names the leader in a header.

- A header that lists the answering server's own shards would need no matching of addresses. But with two shards and both
  guesses wrong, the client then learns of one server and never calls the other.
- A call that fetches the roster would count against a token's rate, and a family's token may not make it.
- A change that had hosts follow referrals too was written and dropped. Each heartbeat's answer already corrects their leaders.

**Middleware built once: nothing that could be measured** (round 5). It was a wrong guess that axum's tenth was mostly the building
and cloning of layers. The change stays, since it is small.

**One revocation for a lost host** cannot show here, since these hosts live. A test counts 1 call for 20 leases, where each lease had its own.

**Takeovers in one call for each host were not built.** A server has 3,072 resumes in flight and the lab has 2,000 sound hosts, so
a batch would have one or two. Dropping the rehearsal would halve the calls, but it is what keeps a takeover from destroying unsaved writes
for a mount that cannot succeed. A rehearsal now leaves out the tail of records, unless it has an owner to check.

**No twin** saves a quarter of the PUTs (0.265 for a save, against 0.358) and a fifth of the bytes (50 KB against 64), and a little CPU, though its
round had no plain run to compare with. It adds 2 ms to a save's median and 9 ms to its p99 of 142. The twin stays, since a turn's goal is its latency. Its price is
$0.47 for a million turns.

**Thin LTO is off.** It gained nothing for a save or a turn, and 13% for a takeover in its one run, which is near the noise. Fat LTO
was not tried.

**Huge pages, with freed memory kept for 10 s,** gave the best figures, at 12% less for a save than the longer keeping alone. Both are off.
Each raises a server's memory by an amount that was not measured, and jemalloc takes `thp:always` only before `main`, where every command would pay for it.
Page faults were 9% and 23% of two profiles at full size, so this is worth a proper trial.

## Would frames still win?

They were not run again. HTTP and the layers around it are 21% of a save, and about a third of a turn or a takeover, and they cause some of the
scheduler's tenth. A part of that is the public API, which stays. So frames between nodes can gain at most 1.3 to 1.5 times. They are the
largest step that is left, and they do not reach the goals alone.

## Next

1. Measure against release 0.7 itself, one setting at a time on a quiet machine.
2. Give servers huge pages, and watch their memory.
3. Replace HTTP between nodes.
4. Copy a checkpoint's bytes less often. They go through zstd, a growing pack, the cache of blocks and the cache of chunks.
5. Let hosts send one hash too.
