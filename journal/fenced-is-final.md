# Making `fenced` final

## The problem

The stored history was never wrong, but what callers were told could be. Four scripts showed it.

- A server and a host that were cut off together went on answering `sync`, `exec`, `put` and `get`
  after another server had said `fenced`. The leader read the lease from memory and trusted its host,
  since neither call writes a record. A trainer got an exit code from files that no longer counted.
- After a takeover during a host's upgrade, `enter` on the old host ran for another minute.
- A bare `fork` succeeded without a dead holder's writes, if some other call had ended the lease first.
- In an outage of 15 s, most of a living client's 300 mounts with a term of 10 s were paused.

## Confirming beside the host's work

| option | cost | verdict |
|---|---|---|
| a leader's lease, by the clock | none | No clock may take part in safety. |
| confirm, then ask the host | a GET on top of each call | A deposed leader would never reach the host, but every command pays 26 ms more. |
| the host confirms | a second call for each command | It moves the same GET, and adds a hop. |
| confirm while the host works | the longer of the two | **Kept.** The host may have acted, so a deposed leader says `unavailable`. |

A host's refusals are confirmed too: `not_found` from a stale mount is as wrong as old bytes. A `sync`
with nothing to save now costs a GET, where it cost nothing.

Looking for more of the kind found two that no script had. A host says `fenced` as soon as a pause has
begun, or when a new run of it has never heard of the lease, and a `renew` or a `sync` could succeed
after that. So a server now passes on `fenced` only once the lease's end is committed, by doing what a
`sync` does. And a host refuses a `sync` that arrives during a pause, since `enter` has no server to ask.

## A host hears by its next heartbeat

We first blamed the upgrade, which dropped a `Revoke` in the belief that the next heartbeat would bring
another. It would not. A takeover left the old lease marked as looked up, so *any* lost `Revoke` cost a
minute, and the upgrade only made the loss likely. Clearing that mark is not enough either, since a
look-up takes no lock and can run between the clearing and the commit. Looking up every lease at every
heartbeat would cost 20,000 reads a second. Instead a lease that the leader has begun to end is looked up
at every heartbeat, whatever the last look-up said.

A host now acts on a `Revoke` in the middle of a hand-over. The hand-over waits for such a lease's
processes to be killed, and then seals the list of what is inherited. Only from the seal to the `exec`
is a `Revoke` refused, and the successor's first heartbeat follows at once. An inherited lease that turns
out to be lost no longer counts as a failed upgrade.

## The mark on a session

The ledger already kept a `Lost` row for each lease that was taken from its host, to name its last
position. A session with no holder whose last lease has that row is marked, so there is no new format,
and stores of earlier releases get the rule too. The trap is a lease that nobody was ever given, because
its host could not mount it. That must neither set the mark nor clear it, so it is *withdrawn*, and
copies the row of the lease before it.

## Terms during an outage

A renewal counted from its arrival, but its answer waited 5 s for the store, and the client sent only 64
at once. Both halves are mended, since other clients wait for answers too.

- The server stops the clock of all its terms while renewals are held up there for more than 0.5 s. A
  fresh term after each stall was simpler, but a store that fails now and then would keep abandoned
  mounts for ever.
- That does not help when one server is frozen and the leases are on another. So the Python client
  renews in batches, and no batch waits for another.

## What counts as an outage

The same counter stops a command's time limit on a host. "Some request is being retried" would be true
nearly all the time on a busy host with a few errors. "Some request is waiting" is true 99% of the time
in a loop of `fsync`s. So a service (the store's reads, its writes, or one shard's leader) is failing
from the start of a silence that ends in an error or lasts 2 s, until it answers anything. A limit shorter
than those 2 s waits for the verdict.

## The simulation

It now cuts a server and a host off together, and has a caller who reaches both sides. With the mark
taken out, over 30 of 200 seeds fail. With the confirmation taken out, only 4 of 800 did at first: a
random server and a random host seldom share a lease, and nobody happened to take it over. The
partition now picks a mounted lease's leader and host, and the caller takes a session over when its calls
hang. Then 17 of 200 fail.
