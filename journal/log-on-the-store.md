# The log on the object store

## The problem

A PUT takes 30 ms and costs money, and a storm wants 40,000 commits a second. So a shard's leader
puts every transaction that arrived during one PUT into the next: one create-only object, a slot.

## What a slot holds

| option | verdict |
|---|---|
| Typed records (`Fork`, `Acquire`, …), replayed by the session logic | Smallest slots. But replay must then run every rule again, reading cold state as it goes, and each change to a rule is a change of format. |
| Key-value edits | **Chosen.** Replay is a loop of inserts with no reads, and the log knows nothing of sessions. |

With edits, per-family segments were not needed either. A family's rows share a key prefix, so the
checkpoint's leaves already are its segments.

## Staging

A transaction holds its family's lock only while it reads and decides. It then applies its edits to
memory, frees the lock and waits for the slot. The next one reads those edits before they are
durable, which is safe because slots go out in staging order and nobody is answered before their own
slot. Holding the lock through the PUT would have capped a family at 30 transactions a second.

The slot number is known at staging time. That made several things one comparison: waiting for a
commit, waiting for what one has read to be durable, and cutting a checkpoint exactly at a slot's end.

My first idea for fairness was a queue for each family, drained in turn. It cannot work: a later
transaction may have read an earlier one's edit or counter, so slots must keep staging order.
Fairness is at admission instead. A family with 512 KiB waiting cannot begin another transaction
until a slot leaves. That bounds one family at 512 KiB a slot, about 14 MB/s of records. In
`a_hot_family_does_not_starve_its_neighbour` a family queues 60 MB, and its neighbour still commits
in under 250 ms.

## Hedging the PUT

`cargo run -p forklog-sim --example commits`, in simulated time, so the figures do not
depend on the machine. A bare PUT is 30 ms at p50 and 88 ms at p99. Each cell is p50 / p99 in ms.

| second copy after | 1 commit/s | 20/s | 1,000/s | 1,000/s, 3% faults | PUTs/s at 1,000/s |
|---|---|---|---|---|---|
| never | 31 / 88 | 41 / 117 | 51 / 130 | 56 / 526 | 29.6 |
| **2 × the mean** | 31 / 90 | 41 / 119 | 51 / 132 | 54 / 160 | 30.7 |
| 0.8 × | 31 / 102 | 42 / 127 | 51 / 135 | 54 / 167 | 46.4 |
| 0.4 × | 32 / 96 | 43 / 134 | 54 / 138 | 56 / 166 | 54.9 |
| at once | 29 / 94 | 43 / 124 | 53 / 136 | 55 / 280 | 57.7 |

I expected two copies at once to cut the median by a quarter, as the faster of two draws would.
They gain nothing. The copies race for one key, the loser's refusal often comes back first, and a
refusal says nothing until a read of 26 ms has followed it. Hedging only pays against requests that
hang, we concluded, so it came late.

That was a fault of the driver and not of hedging: after a refusal it read the slot back, and stopped listening for the other copy. Once it
listens for both, the same experiment gives the following. Every row has the fixed [linger](forks-in-one-slot.md#lingering) of the time, which added about 1 ms.

| | 1 commit/s | 20/s | 1,000/s | 1,000/s, 3% faults | PUTs/s; GETs/s at 1,000/s |
|---|---|---|---|---|---|
| 2 × the mean, as before | 31 / 90 | 42 / 121 | 52 / 129 | 55 / 173 | 30; 4 |
| 2 × the mean, listening | 31 / 88 | 42 / 116 | 52 / 127 | 54 / 160 | 30; 4 |
| 1 × | 31 / 81 | 42 / 111 | 52 / 117 | 53 / 140 | 41; 5 |
| 0.5 × | 31 / 76 | 41 / 105 | 51 / 112 | 52 / 119 | 56; 8 |
| at once | 27 / 67 | 35 / 88 | 44 / 97 | 45 / 101 | 68; 14 |
| no copy, but a GET of the slot after 1 × | 31 / 85 | 41 / 110 | 52 / 124 | 53 / 149 | 30; 15 |

Two copies at once gain as much as [several slots in flight](pipelined-slots.md) at the median and more at p99, and need no new rule. The bytes are identical, and the
model already has a write that lands late beside its repeat. But they double the PUTs. So a slot goes twice only if six or more transactions wait for it, it is
no larger than 512 KiB, and the store is not slow. A shard that is always that busy costs $0.70 an hour more. The kept code also waits for the second
answer before it reads back, which saves those GETs. With real mounts, `bench sync` on a busy shard went from 57.5 / 156 ms to 56 / 106, in one run each.

All this takes a write to land anywhere within its latency, as the simulated store and the stand-in now both do, and the two copies to be timed
independently. It has not been tried on S3 itself, which may also refuse both copies with a 409. That would cost a read and a repeat.

The same command offers one shard 20,000 transactions a second, each a read and two writes. They
commit at 52 / 143 ms, and one core does 31,000 of them a second, checkpoints and the simulated store
included. That is the dev build, in CPU time on a shared machine.

## What falls short

The goal was p50 within 1.5× and p99 within 2× of a bare PUT. A quiet shard gives 1.0× and 1.0×, and
one with 20 commits a second 1.4× and 1.4×. A shard that is never idle gives **1.7×** and 1.5×: a
commit first waits for what is left of the PUT in flight, on average 21 ms. Only several PUTs in
flight would remove that. A takeover would then have to fence a window of slots with holes in it,
which needs a new model, and each shard would write several times as often. I did not build it. Sending such a shard's slots
[twice](#hedging-the-put) later brought it to about 1.5×.
