# Servers that fall behind

## Problem

[A bad day](bad-day.md) left five goals missed. Two things were new. One run of `restart` had taken 49 s where the goal is 10, which might
have come from [the rule for lapses](one-rule-for-a-lapse.md). And on separate machines, one slow server of eight stayed behind for 100 s after a
restart, while the others were half idle.

## Every run

All are `bench recovery --scale full --server-cores 12 --packs 0`, with a release build on a virtual machine of 32 cores, and each is a single run. They
were stopped after their last fault, so **none read its saves back**. Each takeover still checks its session's last save. *Stolen* is the time for which the
machine's CPUs waited for their host, over the whole run.

| code | store's objects | stolen, CPU-s | calm, cores | result |
|---|---|---|---|---|
| `3d8c0893` | on disk | 271 | 7.3 | `restart`: **33 s** |
| `3d8c0893` | in memory | 81 | 6.9 | `restart`: 7 s. `hosts`: **47 s**, and the others' p99 is **57 times** calm |
| the first changes, with the pacer | in memory | 58 | 5.8 | `hosts`: **32 s**, **23 times**. `zone`: **100 s**, **58 times**. `flood`: 90% of the best rate, normal after **10 s** |
| all, with the pacer | in memory | 1,130 | 7.1 | `hosts`: **not done after 138 s** |

**The final code, which has no pacer, was not run at full size.** Nor were `server`, `outage` and `sick-hosts` run at all. The 47 s is twice what an
earlier release took on another machine, and why is not known.

## The slow restart was the stand-in's disk

The same code took 33 s with the objects on disk, and 7 s with them in memory. The stand-in syncs twice for each write, and its disk was already
near its limit in calm, where a save took 157 ms in place of 70. A restart adds a proof for each host and their signs of life. So the rule for lapses is not
the cause on a store that keeps up. Whether it adds writes on one that queues was not counted.

## A flood waits at its source

Refusing a `show` costs about what answering it does, so no admission in the server can help. The throughput under three times the load is now 90% of the best, where an earlier release had 35%.

| option | why not |
|---|---|
| a fixed number of calls in flight for each connection | `exec` waits for 10 s at no cost, so any number that stops a flood also stops a trainer |
| a credit that lapses after a second | that is a fixed rate, with the same fault |
| **a limit that only a refusal sets, and that lapses in 2 s** | chosen. A caller that is never refused has none |

In that run the saves still waited for up to 9 s. They had as many places at the door as the flood had, and now have four times as many, which is
unmeasured. The Python client has no credits.

## Waiting was not free

The slow server's own metrics showed it. A batch of heartbeats, which does next to nothing, took 35 to 60 ms, so that was the length of its run queue. Saves
waited 5 s at the door and were refused, and forwarded calls took 5 to 10 s. It answered some 3,000 calls a second, so about 18,000 were waiting. Each of those woke
twice a second to report its delay, through the whole stack of middleware, and no admission held those wake-ups back. A host that was refused also tried
the next server, which forwarded the save to the same door. This explanation is by reading, and there is no profile of that minute.

Now only the oldest waiting call keeps the time, and a caller whose leader has just said that it is busy sends its retry to that leader.

To reproduce it, one of two servers came back from a restart on two cores, which it shared with the other's six, at half of the full load. The two runs were side by side.

| | normal after | p99 of the saves begun in the first second | of those begun 10 s later |
|---|---|---|---|
| none of the changes | **23 s** | 7.1 s | 1.2 s |
| all of them | 6 s | 6.0 s | 0.16 s |

That is one pair, and it does not tell the changes apart. Its server was slow, but did not collapse as the real one did.

Two further cures were not built. Commits on a thread of their own would have cut that server's slots from 0.95 s, but its calls spent five times as long at the
door. And a saturated leader cannot hand a shard to an idle peer, since the roster has no weights and always shares shards out evenly.

## A takeover read a hundred times its bytes

A server reads packs in blocks of a megabyte, which suits the nodes of trees. But a takeover needs a session's last records, of 10 KB each, and their
neighbours in a segment belong to other sessions. Small runs never showed it, since all their records fit in the cache. At full size, fetching from the
store was the largest part of a profile that had a name, at 6%, with 5% more in receiving. Saves that need a row wait behind those blocks too.

A single record is now read by its own range. Scans and checkpoints still read blocks. In the next profile fetching was no longer among the twelve largest parts, and receiving had under 2%.

The cost that remains is one GET for each record. A session that has run for long has up to 256 KiB of them, so 40,000 takeovers could take half a million GETs, and
pass 5 GB through the servers. The benchmark's sessions are young, and hide that. Hosts could read the records from the store themselves.

## Pacing resumes, which failed

With 3,072 resumes in flight, each step of a save queues behind theirs. The pacer started resumes at a rate that rose while the server's timers were on time, and fell to
250 a second while they were late. It was removed, and [paced-resumes.patch](experiments/paced-resumes.patch) puts it back.

- The others' p99 was still 23 times calm. Probably admission keeps the run queue short by holding saves at the door, where no timer sees them.
- 40,000 takeovers should take 80 s at the least rate, and they were not done after 138 s. Its callers passed one lock in turn, so each took a trip through the run queue. With
  trips of 10 to 50 ms that is under a hundred a second, whatever the rate. The 100 s of `zone` probably had the same cause. This is by reading. Its test used a virtual clock, where a trip takes no time.

A second try should let a whole tick's callers go at once, and take its signal from how long saves wait at the door.

## Smaller things

**Checkpoints take turns,** three at a time, since after an outage all shards fall due together. Random thresholds would not help there, as every tail is past any of them. The gain is not measured.

**Sick hosts still miss their goal.** A host reads the store every 10 s, and 5 s needs a read every 3. That is 1,000 GETs a second for 3,000 hosts, or $35 a day. At ten times the hosts it would
throttle the roster's key, which they read. It needs a key for each host first.

## Next

1. Run all seven faults on the final code, three times, on a machine that loses little time to its host.
2. Find why `zone` is so slow. One cold server takes every shard there, so count its reads.
3. Pace resumes again, as above.
