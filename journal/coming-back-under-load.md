# Coming back under load

## The problem

With 3,000 hosts, release 0.5 did not come back after all its servers restarted. No benchmark showed that, since
their simulated hosts skipped the proof of the store, and none restarted every server. Four things fed each other:

- Each host proved its store with each server, and each server's read of a proof was hedged with no budget.
- A heartbeat that took 2 s was given up, and sent to every server. Each of those was relayed to every other.
- Each waiting save retried and hedged by itself.
- Pings waited behind all that, so live servers dropped each other, and the takeovers began again.

## How it was measured

Twelve processes ran 250 hosts each, with the real host code and no mounts. Each session saved 1 KB every 20 s. Four
real servers with 32 shards were pinned to a few cores, with no TLS, on the stand-in's `s3` profile. All were killed
and started again. *Back* means that 20 of 20 `sync` calls answered within 4 s, and that under 5% of sessions were
waiting, for 15 s on end.

Every figure is **one run** of a release build, on 32 cores that other work loaded heavily, the pinned ones included.
Trust the counts more than the times. The changes were measured in the three steps in which they were made, and
not each alone.

| build | sessions; cores | machine's load | result | heartbeats a second (calm: 1,500) | other calls a second, at most | live servers dropped; false "another store" |
|---|---|---|---|---|---|---|
| 0.5 | 20,000; 2 | 214–235 | down until 58 s | 4,600–6,400 | 8,100 | 3; 72 |
| step 2 | 20,000; 2 | 135–175 | down until 35 s | 1,100–2,400 | 2,700 | 0; 0 |
| step 3 | 20,000; 2 | 123–126 | **back within 20 s** | 1,400–2,600 | 2,000 | 0; 0 |
| 0.5 | 40,000; 2 | 27–153 | no save after the kill, in 62 s | 4,200–6,000 | 23,400 and rising | 5; 25 |
| step 1 | 40,000; 2 | 98 | first saves at 51 s | 1,900–5,400 | 5,900 | 0; 0 |
| step 2 | 40,000; 2 | 141–166 | first saves at 21 s, not back at 61 s; it was saturated before the kill | 900–2,800 | 6,300 | 3; 0 |
| step 3 | 120,000; 7 | 199–233 | **back within 44 s** | 1,400–1,600 | 11,800 | 0; 0 |

## Step 1

**Membership has its own thread**, with its own connections to peers and to the store. The thread also accepts all
connections, and knows a peer's membership thread by one byte before TLS. Other ways were weighed, and not built:

- A second port must be opened in every firewall, and a rule that blocks only one of the two would hide a failure.
- Longer limits for silence would break the failover of 3 s.
- Counting any reply as a sign of life does nothing for a server whose own read of the roster is late, and which then
  calls itself unfit.
- A mark in the TLS hello needs a second way for loopback, which has no TLS.

Pings that always answer would keep a deadlocked server in office. So the thread gives the others an empty task
twice a second, and stops reading the store if that has not run for 15 s. No test covers that yet.

**A host proves its store once.** Using the same store is transitive, so a call names the servers that its caller has
passed with, and a callee that has passed with one of them takes it. That needs no message between servers, and no
list of 3,000 hosts to pass round. Every link is still an object written after a challenge, so a copy is still
refused. Servers do not vouch for each other, since a third may lack the log's bucket. A callee now blames a caller
only when that caller confirms it. Before, one that had timed out and deleted its object was reported as being on
another store.

**One probe for a host's waiting calls.** The plan was a gate for each shard. But 40 sessions on 32 shards leave
little more than one call behind each gate, so the gate is for each server. [Shards take turns](bugs/closed-shard-delays-sound-saves.md)
to probe, and a shard's calls share their place in the list of servers. Otherwise a hundred calls would each try the second server before any tried the third.
While one shard fails and its server answers others, each answer releases the waiting calls, which then keep to
their own backoff as before.

**Admission.** A call holds one of 64 places while it yields once to the tasks that are ready, so calls enter as
fast as the run queue turns, with no threshold to tune. Refusals carry no time to retry: the wait of 5 s and the
host's gate pace them. Large appends share 128 MiB.

## Step 2

The guess was that step 1 would do. It stopped the drops and three quarters of the calls, and yet nothing was saved
for 46 s: heartbeats alone kept the servers saturated. Slow heartbeats are now left running, and a host waits twice
as long as its last answer took before it calls other servers. A server says that it is cut off only if its pings
fail too, and not merely because its batches are late. Reads of proofs got a bound and a budget for hedges.

## Step 3

Calls were still three times their calm rate. A save gives up after 10 s and begins again, and each new beginning
passed the gate as a first attempt. Those now wait too while their shard is failing. Hedges wait twice as long as a
recent answer took. The first drop of step 2 came 1.55 s after its victim had entered the roster, so a run that has
never answered gets 3 s.

## The other cases, after step 3

The figures for 0.5 here are from another machine, of 16 cores.

| case | 0.5 | now | machine's load |
|---|---|---|---|
| 30,000 saves of 40 KB wait out an outage on two servers | 4,936 MiB; each sent 34 times a minute | 920 MiB; 5 times | 138–151 |
| 13,300 takeovers, with three servers on 2 cores | 18 s; a live server dropped | 21.5 s; none dropped | 124–149 |

## What was still missed then

[A bad day](bad-day.md) and [the shorter takeover](shorter-takeover.md) take these up.

- **The goal of 10 s.** At 120,000 sessions, under 2,000 saves were answered in the first 10 s, which left 46,000 waiting. The
  servers then reached 8,400 saves a second at best, against 6,000 that are offered in calm. A profile of step 2 during
  the recovery was flat: 26% in the kernel, 4% in `memmove`, and no other function of ours or of a library over 2%. So the next
  gains are fewer messages, such as a host's saves sent together, and takeovers that go before calls.
- **`bench recovery` has only this case,** and no figure at full scale. Its one full run, with two servers on eight cores at a load
  of about 200, was overloaded before the kill (p99 48 s). It read every sampled save back, and one live server was dropped,
  for a reason that is not known. It also reported its goal as met, since the "calm" was as bad as the rest, so calm now has a goal too.
- A cold start still lists every pack, steady writers still fill a shard, and the collector still bursts.
- On a store of 100 requests a second, other hosts' uploads still slow a small `fsync`: a median of 248 ms against 55,
  at a load of over 230. The store refuses commits as often as uploads, and no node sees the others' demand.
- With 2 s for each request to the store, a takeover can outlast a client's 30 s. In the simulation of a split on such a
  store, 3 seeds of 30 had a `sync` wait 33 to 38 s after the heal. No lease was lost.
