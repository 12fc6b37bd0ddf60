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

The simulation tests the moves, with the delays reported by hand. Two small real runs were less kind. Each was `--share 20 --shards 8 --faults restart` with a development build, where a server
needs 0.7 cores, and one of the two came back on a core that it shared with three busy loops.

| the loops | shards given | normal after |
|---|---|---|
| in one scheduling group, which should leave the server half of the core | none | 19 s |
| each in its own, which should leave it a quarter | one of four, after 28 s | **not within 75 s** |

So it works, but **the signal is too weak.** Probably such a server's calls are slow without waiting half a second at the door for 8 s on end. The share of the time for which its threads are busy is already
measured, and would be the next signal to try.

## Each change by itself

`bench recovery --scale full --server-cores 12 --packs 0 --faults hosts,zone`, on a virtual machine of 32 cores of an AMD EPYC, with the store's objects in memory. One release build had a throwaway
switch for each change. **Each row is one run,** with the same seed. *Stolen* is the time for which the machine's CPUs waited for their host.

| switched on | stolen, CPU-s | calm, cores | 40,000 takeovers, s | the others' p99 over calm | `zone` |
|---|---|---|---|---|---|
| nothing | 51 | 6.5 | 22.4 | 26 | not done after about 55 s |
| the new admission | 5 | 5.2 | 16.8 | 12.6 | done in under 60 s, by the servers' logs |
| that, the commit threads and giving shards | 70 | 5.7 | 18.6 | 13.7 | not done after about 55 s |
| admission and commit threads, with resumes 16 at a time, and again after the bound on mounts | 3 | 5.1 | 17.2 | 10.4 | done in under 60 s, by the servers' logs |

Admission halves the others' p99. The first and third runs were on a slower machine, so the times of the takeovers say less. **The commit threads gained nothing that this shows.** They stay for the case that they were made for, a
server that gets a fraction of its cores, and since admission needs a second runtime anyway. Smaller batches of resumes were within the noise, and were not kept.

Three such runs at a quarter of the size, side by side on a machine at a load of 200, told nothing: a save took a second in calm.

The other faults, with all three changes and the one for sick hosts, each in one run that did not read its saves back:

| fault | result | goal |
|---|---|---|
| `server` | 1.7 s added | 3 |
| `restart` | normal after 6 s | 10 |
| `flood` | **53%** of the best rate; the saves' p99 stayed at or under 0.4 s, and was normal at once | 80%; 5 s |
| `outage` | normal after **14 s**; 3,327 MiB | 10 s; 3,584 |
| [`sick-hosts`](#sick-hosts) | no new session after 5 s | none |

**The flood's 90% had been the saves' cores.** In that earlier run the saves waited for up to 9 s. The benchmark also measures the best rate with clients that follow referrals, and floods with plain calls, about
half of which a server must pass on. A small run counted 26,000 forwarded calls beside 47,000 direct ones, and 16,000 refusals. The benchmark was left as it is.

## Sick hosts

A host with a lease now reads the store every 2.5 s in place of 10, and sends a heartbeat as soon as it has lost the store. Servers tell hosts their number, so that all
together make at most 1,200 reads a second, which is $41 a day. A key for each host would need no such bound, but a key that is missing is a refusal under some policies.

The change moved the simulation's random draws, and so found [a hedge that outlived its reason](bugs/queued-rival-outlives-its-reason.md).

## Two changes that are not measured

- **Rows are encoded at their size.** One byte after a record's data doubled its buffer, and tails and caches count only the length. A server's memory peaked at 4.8 to 5.6 GiB in the runs of `hosts,zone` above, before this.
- **Records that takeovers read queue apart** from the blocks of nodes that a save may need. The others' p99 stayed at a level of about 1.7 s whatever the batch of resumes, which is near the time that 3,072 resumes spend in
  the server, and a small run had 200 to 450 reads in that queue. It is a guess that this is the cause. The benchmark's own process, which plays every host and client, may be late too.

## What bounds the misses

The servers had 11 of their 12 cores busy in `hosts`, `zone`, `flood` and the return from `outage`, so CPU bounds all four. The load is 12,000 saves a second, counting those of the steady writers, and takes 5 cores. The
goal of 40,000 takeovers in 5 s, each with its first save, is 8,000 a second at 1.1 ms, or 9 more cores. So twelve cores cannot meet it at today's costs, and could at best reach 6 s. That they took 17 s is partly the reads of records, which
`bench cpu` finds in memory, and probably partly that busy hyperthreads slow each other.

`bench cpu --scale full --server-cores 4 --seconds 10` gave 439 µs for a save, 836 for a turn and 656 for a takeover. That is one run, on a Xeon of a later generation at a load of 80, so it cannot be set beside
[the earlier figures](servers-cpu.md), and **the goal of a quarter is still missed**. Its profile is as flat as the last:

| stage, % | save | turn | takeover |
|---|---|---|---|
| HTTP/2 and TLS, but for the ciphers, with axum and our middleware | 22 | 32 | 31 |
| handlers and the ledger | 9 | 13 | 25 |
| system calls and interrupts | 14 | 13 | 12 |
| page faults, giving pages back, and the allocator | 12 | 10 | 8 |
| copying | 7 | 7 | 8 |
| checkpoints, with zstd | 12 | 8 | 0 |
| the S3 client | 9 | 5 | 3 |
| ciphers and hashes | 6 | 4 | 2 |
| heartbeats | 2 | 2 | 4 |
| tokio and the rest | 7 | 6 | 7 |

**Frames were not built.** The first row bounds their gain at 1.45 times, and about a third of a turn's calls are the public API's. They would need a second copy of the bounds on buffers, the watchdog, the metrics and the
refusals between versions, all of which now live in HTTP's layers. The five layers of middleware take 8% of a turn, which is the cheapest part of that row to win back.

**The allocator's purging was left.** Giving pages back and faulting them in again is 5 to 7%, but keeping them longer costs memory, and a server is already past its budget in a mass takeover.

**Fat LTO is still unmeasured.** Its one build had not ended after 27 minutes on a busy machine.

## Whether a storm grows with the servers

That needs separate machines, and [it does, up to four](full-size-step.md#whether-a-storm-grows-with-the-servers). `scripts/fleet/machine` has the verbs `new-cluster` and `simulate` for it, and `scaling.py` prints the table. They were tried on six network namespaces of one
busy machine, with a fiftieth of the load, on one server and on two. Of four storms, three ended well. In the other a machine's benchmark failed, and its log was lost. Its start may have overrun the storm's time.

## Next

1. Let hosts read a session's records from the store themselves. That takes the reads, three copies and most of a takeover's bytes off the servers.
2. Make the five layers of middleware one.
3. Give shards away by the threads' busy share too.
4. Run all seven faults on the final code, three times and to their ends.
