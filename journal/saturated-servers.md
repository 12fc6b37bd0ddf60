# A server that has more than it can do

## Problem

In [the step of full size](full-size-step.md) one slow server took 0.95 s over a slot where the others took 0.046, and kept its shards for 100 s beside idle peers.
In [`bench recovery`](busy-servers.md) a mass takeover made everybody else's saves 57 times slower. Admission was meant to prevent both, by letting
in only 64 calls of a kind "for each turn of the ready tasks".

## Admission never saw the backlog

A call held one of 64 places while it yielded. We had taken a yield for a trip through the whole run queue. Tokio's source says otherwise:

- A task that yields is woken when its thread next polls for I/O, which is after at most 61 other tasks.
- A thread's own queue holds 256 tasks. The rest overflow to a shared queue, from which a thread that has work of its own takes one task in about 200 µs.

So under load new calls kept the threads' own queues full, and work in progress starved in the shared one, a slot's tasks with it. That is by reading, and a test
shows it: with 20,000 tasks ready, a yield returns long before they have run.

| option | why not |
|---|---|
| a rate that follows the timers' lateness | [It was tried](busy-servers.md#pacing-resumes-which-failed). Timers do not pass through the shared queue either |
| wait until the shared queue is empty | A flood's own refusals might never let it be, and then nothing is admitted |
| pass through it by way of `spawn_blocking` | A host's blocking threads can all be stuck on a frozen mount |
| **the last call of each batch sends a task through the shared queue, from another runtime** | Chosen. It is first come, first served, and needs no constant of time |

It also costs an idle server less, since 63 calls in 64 no longer yield at all. Hosts have no second runtime, so there it is only a yield for each batch.

## Slots on threads of their own

A quarter as many threads as there are cores now write the slots and make the reads that confirm a leader. They have their own connections, since a connection is
driven by the runtime that opened it. The pool is chosen beneath the S3 client: a second client would not know which hash the start-up trial had settled on, and
would have sent two.

They do 17% of the work of a server that only takes saves, and 10% with turns.

## Giving a shard away

A server whose calls have waited half a second at the door, for 8 s on end, moves one shard in the roster to its idlest peer. That peer must not be behind, and must be under 80% busy with
the further shard. Every change of the roster starts the 8 s again, so moves are that far apart in the whole cluster.

- **Weights in the roster** were the first idea. They need a new stored format, and a rule for when a weight recovers. Instead the roster is now shared out again only when members or shards come or go.
  So a move lasts until then, or until its taker falls behind in turn.
- **It keeps its last shard.** One that is too much for any server would otherwise go round them all. It does not know which of its shards is the busiest, and gives the highest.
- **Peers never take a shard for slowness.** That would bring back the deposing of busy servers.

The simulation tests the moves, with the delays reported by hand. **No run has yet shown a real slow server giving a shard away,** and the run on separate machines should look for the line `gives a shard away`.

## Each change by itself

`bench recovery --scale full --server-cores 12 --packs 0 --faults hosts,zone`, on a virtual machine of 32 cores of an AMD EPYC, with the store's objects in memory. One release build had a throwaway
switch for each change. **Each row is one run,** with the same seed. *Stolen* is the time for which the machine's CPUs waited for their host.

| switched on | stolen, CPU-s | calm, cores | 40,000 takeovers, s | the others' p99 over calm | `zone` |
|---|---|---|---|---|---|
| nothing | 51 | 6.5 | 22.4 | 26 | not done after about 55 s |
| the new admission | 5 | 5.2 | 16.8 | 12.6 | done in under 60 s |
| that, the commit threads and giving shards | 70 | 5.7 | 18.6 | 13.7 | not done after about 55 s |
| admission and commit threads, with resumes 16 at a time, and again after the bound on mounts | 3 | 5.1 | 17.2 | 10.4 | done in under 60 s |

Admission halves the others' p99. The first and third runs were on a slower machine, so the times of the takeovers say less. **The commit threads gained nothing that this shows.** They stay for the case that they were made for, a
server that gets a fraction of its cores, and since admission needs a second runtime anyway. Smaller batches of resumes were within the noise, and were not kept.

Three such runs at a quarter of the size, side by side on a machine at a load of 200, told nothing: a save took a second in calm.

The other faults, with all three changes, each in one run that did not read its saves back:

| fault | result | goal |
|---|---|---|
| `server` | 1.7 s added | 3 |
| `restart` | normal after 6 s | 10 |
| `flood` | **53%** of the best rate; the saves' p99 stayed at or under 0.4 s, and was normal at once | 80%; 5 s |
| `outage` | normal after **14 s**; 3,327 MiB | 10 s; 3,584 |
| `sick-hosts`, with [a patch that is not kept](#sick-hosts) | no new session after 5 s | none |

**The flood's 90% had been the saves' cores.** In that earlier run the saves waited for up to 9 s. The benchmark also measures the best rate with clients that follow referrals, and floods with plain calls, about
half of which a server must pass on. A small run counted 26,000 forwarded calls beside 47,000 direct ones, and 16,000 refusals. The benchmark was left as it is.

## Sick hosts

[quick-store-watch.patch](experiments/quick-store-watch.patch) meets that goal. A host with a lease reads the store every 2.5 s in place of 10, and sends a heartbeat as soon as it has lost the store. Servers
tell hosts their number, so that all together make at most 1,200 reads a second, which is $41 a day.

It is not kept, because it moves the simulation's random draws, and seed 270 then fails the bound on the bytes that the store sends in an overload. The patch has no part in that overload. It is the case
that [has no margin](overload.md#what-still-falls-short): of two hosts one has a narrow link, the other avoids it and fetches every block itself, and the narrow one owns over half. Two cures were looked at:

- Sparing the narrow host its trials of the store took away nine reads, but those are cut short anyway, and the seed still failed.
- Making no guess for the blocks of an avoided owner should give a margin of about 0.1, by arithmetic. But it slows cold reads whenever a peer is frozen, and was not built.
