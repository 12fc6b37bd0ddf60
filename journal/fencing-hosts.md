# Fencing hosts

A host that was paused for 90 seconds must add nothing to a session that has moved. The slot fence keeps out old servers; this is the fence against old hosts.

## What decides

Only the session's row: an epoch, and a holder. An acquire raises the epoch, and an append, fold or release must name the current one. Liveness is kept apart, in the leader's memory, and decides nothing but whether an acquire without `--takeover` is allowed. So no clock and no heartbeat can lose a write.

`(lease, position)` is an append's request id. Each record stores the epoch that wrote it, so a repeat is recognised from the record itself, even after the lease has ended, with no table of request ids.

A clean release leaves a row with its position, and a lost lease leaves none. That is how `pause` can be repeated for ever while a lost lease stays `fenced` for ever. The alternative, remembering only the last release, gives `fenced` to a retried pause as soon as a later lease has come and gone.

## Heartbeats at 40,000 leases

Checking each listed lease against the ledger would be 20,000 transactions a second. Instead the leader's table of live leases changes only under the family's lock, so an entry proves that the lease is current. Only a lease with no entry is looked up: once for each after a failover, and when it has ended, which is what the host needs to be told.

Hosts are ranked in an ordered set by their leases at the last heartbeat plus the grants since. Choosing one is logarithmic. Ties go by a lot that each server draws for itself, since servers do not see each other's grants until the next heartbeat.

## When the chosen host is dead

The acquire has committed by then, so the lease must go somewhere else: a second acquire, on another host. That is safe only while no caller has the first mount's path. Four ways to know that:

| | cost | gap |
|---|---|---|
| never move on a repeat | none | a spawn whose leader and host both die is stranded, which is the faulted storm exactly |
| commit "answered" before answering | one more PUT on every resume: 30 ms at the median and 88 at p99 by the `s3` profile | none |
| commit it just after answering (built first) | a second write of the outcome, off the caller's path | if the leader dies within that commit and the host dies too, a repeat gives a caller who wrote in one mount another, without those writes |
| let the caller prove that it heard nothing (chosen) | three numbers in the call, and 10 bytes in the acquire's own commit | none; a caller that does not number its copies gets the first row |

We first thought that the third option broke no promise, since the old mount is fenced as by any takeover. But the caller is told that the new mount is the old one, and goes on as if its writes were there.

No server can know whether an answer arrived, but the caller does. A client gives each call a random *series*, numbers its copies, and says in each which is the oldest copy that it still waits for. The acquire records its own series and number as the paths' audience. A repeat may move a lease only if it is of that series and no longer waits for any copy in the audience. A repeat that answers widens the audience first, which costs only repeats a commit. So a stale copy can never move a mount that is in use, and nothing waits for a lease to lapse. Copies of one call take turns in the leader, since otherwise one could return a mount that the other is moving.

Any other repeat is `unavailable` while the host is away, and names the sessions to take over. It does not end the lease, since the host may wake.

A timeout on the mount call cannot tell a dead host from one that is busy with a storm, and moving sessions off busy hosts adds load. So the leader waits as long as the host answers an empty mount call every 400 ms, within 800 ms.

That was not enough. At a quarter of `bench scale` on a busy machine, pings waited in the same queues as the mounts, every host looked dead, and the moves fed the overload until calls failed. A server with more than 1,024 mounts under way now sends no pings and no hints.

## A lapse is weak evidence

`fork S` may use the saved head once the holder's lease has lapsed, and at first it then did not ask the holder at all. `bench scale`, on a machine at three times its cores in load, caught a fork that lacked its parent's last write. The run kept no logs; a lapse is the only way found to that result. A lapsed holder is now asked too and given 2 s, a busy server does not trust a lapse, and the fallback is logged. A [later review](late-review.md) added a ping, and closed two ways to move a mount that was in use. A leader that was itself frozen gives every holder a fresh term, as a new one does.

The history checker found a related mistake: after a server restarted, a host that was away was `not_found`, a definite no. The names of hosts and machines are now stored, so only a name that was never heard is.

## A trap

A host that is asked to flush a lease it has never seen says `fenced` and will then never mount it. A `fork S` that raced `resume S` would have killed the resume. The leader therefore skips the flush while a lease is still on its way: nobody has its path, so it has no writes.

## A bare fork whose holder is gone

A fork, merge or read of a bare `S` used to go on from the saved head once the holder's lease had
lapsed. A host that was frozen for 10 s then woke and saved its writes, so the fork was simply old, and
nothing said so. Such a call is now `held`. Ending the lease first would have made the answer true, but
a read must not fence a host. A restarted host that says it has no such mount is treated alike: those
writes are lost, and the caller should choose `S@saved` knowing that.
