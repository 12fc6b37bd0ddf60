# Leases, the queue, collection and stores

These are the rules of release 0.8 that lie below [the manual](../../docs/operations.md), with their reasons.

## Time to live

A mount that nobody has renewed for its `--ttl` is paused in the ordinary way: its commands are stopped, its writes are saved, and the session stays. Without `--ttl` a mount lasts until it is paused or its host dies.

- One `--ttl` period is a **term**. It is at least a second, and starts when the mount is ready. It belongs to one lease: forks and later resumes do not inherit it.
- Only `renew` restarts the term. Writes, syncs and commands do not, since an agent can outlive its trainer.
- A renewal counts from its arrival at the server that leads the session's [shard](../../docs/concepts.md#the-cluster). A new leader grants a full term. If leaders keep changing, their times are added up, and the term then counts as at least 20 s. A leader that was frozen first waits for the renewals that it missed. So a mount may outlast its term, but is never paused early.
- The countdown stops while the leader cannot read the store, or while the store delays a renewal on any server. So a client that keeps renewing keeps its mount through a store outage of any length.
- A host that is cut off from the servers both ways cannot be told to pause. It is paused once it returns, unless a `resume`, `merge` or `delete` needs the session first. That call ends the lease as if the host had died, so writes since the last save are lost. A new leader starts the term of such a lease when it is first asked about it.
- Once the pause has begun, `renew` waits for it and then fails with `fenced`, with the last saved position. It does nothing to a lease that has no term.

Over HTTP, `renew-many` renews up to 1,000 leases in one call, and answers within two seconds. The Python client uses it, and sends a renewal that gets no answer to the next server. The Rust client's `keep_alive` renews for as long as it is awaited.

## Hosts

Every 2 s a host sends a **heartbeat**, with its leases, its capacity and [power](../../docs/architecture.md#placement), what it offers containers and the bases that it has
cached, to one server. That server relays it to the others in batches. If a heartbeat fails, the host tries every
server within 0.5 s, including those recently dropped from the roster, but it keeps
[one heartbeat at most](../flow-control-rules.md) waiting at each. A heartbeat counts from its
arrival, before any row is read.

The answer says whether every member of the roster has the heartbeat. A host that has had no such answer for 3 s
writes a **sign of life** to the store, and again after 3 s, 6 s and then every 12 s, until all hear it. Each sign and
each heartbeat says how soon the next is due. So 3,000 hosts that have lost their servers settle at 250 writes and
250 deletes a second. A dropped server also writes signs for the hosts that call it, which may have lost the store.
A host that cannot store a sign, and whose heartbeats nobody answers, sends it to every server each 2 s. That needs no proof of its store.

### When a lease lapses

One state machine with no I/O decides this: the `HostFailureDetector` of the crate `liveness`, of which each server runs one.
A lease has **lapsed** in three cases.

| case | evidence |
|---|---|
| its host has restarted | Another run has answered at the host's address. Every answer of a host names its run. |
| its live host does not have it | The host has not claimed it for 7 s, while it answers a probe or keeps sending heartbeats. |
| its host is silent | The host has given no sign of life for the lease's whole [host timeout](../../docs/spot-machines.md#host-timeout), which is 8 s by default. |

A heartbeat, a stored or sent sign, a save and an answer to any call are all signs of life. A reset, a refused
connection and a slow store prove nothing, since a firewall or an outage gives the same. Silence counts from when the
next sign was due, which is 3 s after a heartbeat, and only while the server could have heard one:

- It is a member of the roster, and awake. A new or woken server starts the count again. One that has had no sign
  itself within the timeout takes the word of a member that has listened for long enough.
- The store works. While a host is overdue, the server writes to the store and lists the signs once a second. Each
  success counts as one second, however long it took, and the last eight must come in a row. After a failure, or a
  check that took over a second, the host has at least 8 s more.

Before its verdict the leader lists that host's signs once more, and probes it, directly and through other servers.
A lapse revokes nothing. It lets the next call that needs the session end the lease, and a host that returns before
then carries on.

### Calls to hosts and their caches

A host is told of a lost or expired lease by a call, or in the reply to its next heartbeat if it cannot be called.

When a call to a host fails, or waits while the host has answered nothing for 0.8 s, the server probes
the host, directly and then through other servers. If only another server gets an answer, that one
passes on the calls to this host until the direct route works again.

Hosts share their caches within a **cell**: at most 320 hosts of one `--zone`. A host is told of
its own cell only.

### Placement

The command line and Python ask for the caller's own machine unless told otherwise. When a call names no host or machine, or `any`, the cluster chooses:

- A host that cannot give the session its [limits](../../docs/containers.md#limits) is passed over.
- The host with the fewest sessions for its **power** comes first. Power is its cores times their speed,
  which it measures every 2 s, reduced by up to half under lasting pressure on its cores or memory. It comes to about four
  sessions a core, and a lower `--capacity` takes its place. A full host takes nothing.
- A host with under a sixteenth of its memory available is used only when the others are full.
- A session whose `--memory` is over an eighth of a host's goes where the least is in use or asked for. It reserves none.
- A host that has the base cached is preferred, if it has at most three more sessions.
- The children of one fork go to hosts in groups of `--siblings-per-host`, since a group fetches
  its parent's data once. No host gets more than half of them while another has room. The last
  groups of a storm are smaller, down to half that size, so that hosts end up evenly loaded.
- One group stays on the host that wrote that data, unless it has a whole group more than the emptiest.
- Servers tell each other of the groups that they place, so that a storm fills hosts evenly.

### Quotas and the queue

Each leader counts its shard's leases by namespace, and keeps the calls that wait for one. Every 100 ms, a server
tells the others of any change in either. All run the same policy on the result, and each lets in those of the
chosen calls that are its own, so a spawn asks no other server. A queued call is announced as chosen 0.3 s before that, in case
another server has chosen otherwise. The ledger has the quotas, and an index of the leases for a new leader to count. [teams.md](../../docs/teams.md) has the rules.

## One store

Two nodes work together only after proving that they use the same store. Nothing that is already stored
can prove that, since a copy has it too. So a node refuses the first call of each other process. The
caller then writes an object with a new random name, and the callee must find it in its own store. The
result stands while both processes live. A call between a host and a server also lists the servers with which
the caller has completed this proof, and the callee accepts it if it has completed the proof with one of them. So a host proves itself once, however many
servers there are. Servers prove themselves to each other directly, which covers the log's bucket too. Hosts share cached blocks with no proof, since each block has its hash.
A server also probes a host with no proof, so a host that cannot reach the store keeps its leases.

A host's [reload](../../docs/operations.md#changing-a-running-cluster) needs a server's proof unless its store's settings and its credentials are as they were, down to
the contents of their files.

Only its address tells a copy from its original, so each bucket records the endpoint, bucket and prefix at which
`init` made the cluster. A server at any other address starts only if it passes the proof with a running member, which
adds that address, or once an operator has [adopted it](../../docs/operations.md#adopting-a-store).

A server also refuses a prefix that has no cluster, but it starts on another cluster's. To expose that
mistake, every 2 s a host calls each of its `--servers` that is not in its cluster's roster. If a server fails the
proof with a host that belongs to other servers, and hears from no host of its own, it refuses its clients, who
then try another server.

## Limits

A namespace has no limit and the weight 1 until `quota` sets them. `--leases unlimited` removes a limit, and `--leases 0` stops a team from starting anything. Only an admin sets a quota, and a team can read its own. Tokens with no namespace count as one more team, which always has the defaults.

A lease counts for the namespace of its session, whoever resumed it. No lease is ever ended to make room, so a team whose limit is lowered keeps what it has.

| a `resume` or a `spawn` that | without `--wait` | with `--wait` |
|---|---|---|
| does not fit now | is retried until its timeout, and is then `unavailable` with the code `over_quota` or `no_room` | is queued |
| needs more than the limit, with its parent's lease | is `invalid` at once | is `invalid` at once |
| needs more than the capacity of all the hosts that could take it | is `unavailable` | is `invalid` at once |

A call is found to be too large only when it arrives. Once it is queued, it waits although its limit is lowered or its hosts go away.

Each server judges calls from its own copy of the counts, which is about 0.1 s old. So a burst of calls without `--wait` can pass a limit by **one call for each other server**: by 32 leases with three servers and spawns of 16. Calls with `--wait` allow for each other, at the price of about half a second when they come near the limit or have queued. Both hold while servers reach each other within 0.1 s. After all servers have restarted, a team with a limit waits 4 s for its leases to be counted.

The leases of a dead host count against the limit until they are ended or moved, or for ten minutes, which start again if their server does. So a team cannot first replace them and then move them too. If a new server finds that their host has restarted, they count for only 10 to 15 s more.

## The queue

`resume --wait`, `run --wait`, `fork --resume --wait` and Python's `wait=True` all queue. After a second the command line says so on standard error, and Python in the logger `forklog`. Once queued, a call waits for as long as it takes, through outages too, unless you give `--timeout` or `wait=forklog.Wait(timeout=SECONDS)`. A spawn forks the files that its parent has when its turn comes, so name `S@P` to fix them beforehand.

- **Between teams,** a freed place goes to the waiting team that has the fewest leases for its weight. A team that wants less than its share leaves the rest to the others.
- **Within a team,** the calls of running trials come first, and then the oldest.
- **A large spawn is not starved.** Once it is next, freed places gather until it fits. Unless [long leases](../../docs/teams.md#room-for-forks) keep it out, only the waiting calls of running trials pass it: into the places that are [kept for them](../../docs/teams.md#room-for-forks), or into any if no lease has begun or ended for 30 s.
- **A call without `--wait` passes nobody.** It gets only what the queue leaves, such as the places that a start beside long leases cannot use.
- **A move keeps its place.** A takeover or a `roll-back` does not queue, even if every host is full. Nor does a session that is resumed within 10 s of losing its lease to a dead or drained host, which a new leader counts afresh. If the remaining hosts are full, it is first in line.
- **A caller that leaves gives up its place,** at once if it is cancelled or times out, and within 16 s if it is killed. Leases are granted only while their caller is asking.
- **A server's death loses no place,** since each caller keeps the time at which it joined.

A call that only some hosts can take, such as one with `--host`, waits for those. Their freed places gather for it, and it holds back no other host. It also waits while they are down.

The [adapters](../../docs/adapters.md) and Python's `roll_back` and `take_over` always queue.

### Room for forks

If trials took every place and then all forked, each would wait for the others for ever. So the queue tells three kinds of call apart:

| a call | is |
|---|---|
| that resumes a session which has a holder, or has just lost its lease | a **move**, which changes no count |
| with `Wait(for_running_trial=True)`, or with no `headroom` if its parent session is mounted. So is a build's `RUN` | for a **running trial** |
| of any other kind | a **start** |

A waiting start is let in only if the leases of all starts then leave the kept places, both in the cluster and within its team's limit. Running trials can use all the rest. A start that needs more waits until no other start has a lease.

| places | kept for running trials |
|---|---|
| up to 64 | a quarter, rounded down |
| 64 to 256 | 16 |
| more | a sixteenth |

If a trial holds more forks than that at once, say how many when you start it, and not when it forks: `wait=forklog.Wait(headroom=32)`. It then waits until the starts leave that many places, and holds back only its own team. So that other teams cannot starve it, it also starts if its team runs no trial, and no running trial has asked for more than the kept places.

**On a few hosts.** Waiting starts that only some hosts can take, by their `--host`, their machine or their limits, also leave the kept places of those hosts. They leave their headroom there too, unless it could never fit. Only the leases of such starts count for that.

**Beside long leases.** A lease is *lasting* for a waiting start if it began before the middle of that wait. If the start would fit beside the lasting leases, but not leave the kept places, other teams pass it. They do so once it has waited 30 s, or if no trial has ended for 30 s. Room gathers for it again when enough of those leases have ended. So it waits at most about three times as long as the longest trial takes. A call that would not fit beside them at all keeps gathering room.

Without a headroom, or after hosts are lost, the trials may leave too little room for any of their forks: in the cluster, within a limit, or on the hosts that the forks need. If that lasts for 30 s, the youngest forks fail as `invalid`, and only as many as lets the oldest go on. That counts only the parents of waiting calls. Trials that hold other leases while they wait look like busy ones, and wait until they are cancelled.

## The collector

Each server collects the shards that it leads, and looks only where something has changed. It uses no clock and no grace period: a host or a collector may freeze for any length of time. A failed read or listing stops a pass, and a later one does its work. There are two kinds of pass. A *delay* below is the server's `--gc-delay`.

| pass over | is triggered by | costs | runs |
|---|---|---|---|
| one session | a pause or a delete of a session that was never forked, merged or trimmed, such as a leaf of a search tree | reads of what that session wrote | within one delay |
| a family | any other pause or delete, the delete of a leaf whose parent is deleted or trimmed, a trim or a merge | scans of the family's rows, reads of the tree nodes that it wrote, and a listing of its packs | after one delay, in a family of up to 1,024 sessions |

A larger family waits until there has been one such change for every eight of its sessions, or else for one delay for every 1,024 sessions, which is eight hours for a million. No family is swept for more than a quarter of the time. `forklog gc` does not wait.

| server flag | default | |
|---|---|---|
| `--gc-delay` | `30s` | How long changes gather before a pass. |
| `--retention` | none | Deletes a session that nobody holds and that was not mounted, forked or merged into for this long. A session whose host has been silent for half to all of that time loses its lease, and the time starts again. Looking at a session, or merging from it, does not count. Only time in which servers ran with this flag counts, so a restored backup's sessions are as old as when it was made. Each change of a shard's leader can add a tenth of the value, or 10 minutes if that is less. It goes by the servers' clocks. Give every server the same value. |

A pass also drops the packs that it deletes from the server's caches, so under steady churn a server's memory follows the live data and not the traffic.

A frozen host that has lost its lease can wake and upload a pack after its family was swept. Every 120 delays (an hour), and on every `gc`, a server lists all the packs of each shard to delete those, and logs `stored` and `live` bytes. Objects whose names are not those of packs are never touched.

If a family's trees are damaged, the passes that read them fail with a warning in the server's log and free nothing. `gc` still collects the others, then exits with `corrupt`. `forklog check` names the damage, and deleting the sessions and bases that reach it clears it. A deleted base whose tree is damaged keeps all its space until nothing pins it.

## Bases that lost their pin

In the first release of format 2, a `gc` that ran during a shard's first `create` from a base could leave that shard's later sessions with no [pin](../../docs/architecture.md#pins) on the base, which could then be deleted under them. So before a cluster first deletes or collects a base, it has every shard find such sessions and pin their bases again, deleted ones included. That needs every shard to be up, once. The server logs a warning for each. If a base has already been collected it logs an error, and `forklog check` names the sessions that lost files.

## Adopting a store

A cluster records the endpoint, bucket and prefix of its store. At any other address a server does not start, since it may be on a copy, unless a running server proves that the store is the same. So after a move, a restore to another address or an upgrade from 0.6 or earlier, and for a drill, run this once:

```sh
forklog init --adopt --config /etc/forklog/config.toml --store URL    # with --log-store URL, if the cluster has one
```

The addresses must be on the command line, and they replace all earlier ones. If servers reach the store by several routes, first start one that uses the adopted route. On one machine, `cluster up` adopts its own stand-in, and `cluster up --adopt` its `--store`.

With `--log-store`, a copy of one bucket must never be paired with the original of the other:

| it refuses if | do |
|---|---|
| a running server uses just one of the two buckets | give the copy both buckets of its own |
| the roster lists servers, and it has no credentials that they accept | give a server's `--credentials`, which the configuration usually has, or an admin token |
| no running server uses both, and one bucket is still at its recorded address | the same as in the first row. If only one bucket has really moved, and the old pair will never run again, add `--original-is-retired` |

It cannot recognise an original bucket that it reaches by a new route while none of that bucket's servers answers.

## Copies of a local cluster

A copy of a local cluster's directory is another cluster. `cluster up` gives it an address and mounts of its own, and `cluster down --purge` removes only the copy. Until it has been brought up, its `url` file still leads to the original. A bucket given with `--store` is not copied, so such a copy is refused. If its original is gone for good, as after a restore or a move to another filesystem, `cluster up --adopt` gives it the bucket. A stopped cluster that is moved gets a new address too, unless a link is left at its old place.
