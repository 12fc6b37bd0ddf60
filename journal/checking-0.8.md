# Checking 0.8 from outside

Somebody who had written none of this release recorded what clients sent and got back while nodes failed, and checked the record against [the promises](../docs/promises.md). The recorder shares no code with [the project's checker](history-checker.md). It ran a debug build of fd522e59, which is from before the new rule for time limits, on one machine whose load was 80 to 330 on 32 cores.

## The record

Six runs of 100 to 130 s made 64,617 calls and 16,927 file operations, and delivered 1,061 copies of requests late. Two runs began on 0.7.0 and were upgraded under load, one cleanly and one after a crash, and the first new server was killed three times as it started. Each run ended by wiping every node, collecting, reading what was left and running `check`.

There were 193 faults: 39 freezes and 26 kills of a host, 26 kills and 7 freezes of a server, 11 kills or freezes of all servers, 31 cuts, 15 outages and 11 spells of errors in the store, 12 upgrades in place, 11 clean restarts, 2 drains and 2 calls to add shards.

| promise | checks |
|---|---|
| A resume, fork or read has every saved write | 5,529 |
| A position never changes, and a fork equals its parent | 9,556 |
| `fenced` is final | 7,072 |
| A lease ends only for a cause, which a freeze of under 8 s is not | 1,885 |
| Merges are three-way | 321 |
| A repeated key gives the first answer | 339 |
| A named lease's writes are all in the fork, spawn, merge or commit | 631, 84, 37 and 142 |
| A lease that was paused is never `fenced` as a source | 103 |
| `delete --label` beside a lapsed lease deletes all or none | 72, of which 49 were `held` |
| What a sealed program printed, or `get` showed, after an `fsync` is saved | 1,186 and 247 |

**No write was lost, and no answer was wrong.** Five calls of `gc` were `unavailable` throughout their 90 s of unbroken faults, which is allowed, and a later one succeeded in each run.

A seventh run, of faea840e with the fix below, had the new rule for time limits. Its 9,240 calls under 19 faults broke no promise either, and are not counted above.

To see that the checks can fail, we falsified twelve kinds of answer in one record, and each was caught. In a record with few takeovers, the two that concern them were not. With `--fsync background` in place of sealing, 11 of 33 lines of output came before their save.

**Not checked:** a sealed session's ports, network and services, gVisor, builds, time limits, `mmap`, `syncfs`, modes, times and inode numbers, zones and policies of merges, a lease among the sources of `merge-many`, the queue's order, and any real object store.

## The lapse of a lease

In each of five rounds, twelve live hosts stalled for 7.6 s, by a freeze or by losing every packet, with or without a cut from their servers. Four more died. Each round had its own fault besides: none, an outage of the store, a frozen server, a restarted server, or a store that took 800 ms.

| found | measured | control |
|---|---|---|
| A cut-off host that stalled as an outage of the store ended lost its leases. Eight checks of the store span only six or seven seconds | the verdict came 6.3, 7.5 and 7.7 s after the store was back | it kept them with no outage, as did the other 59 hosts |
| A server that was frozen for 4 s began a dead host's timeout again | callers heard after 20.3, 20.4 and 22.1 s | 9.8 s |
| A leader was killed 9 s after a host froze | 12.3 and 15.3 s | 10.6 s |
| The store took 800 ms, which is under the second that the promise allows | 12.2 to 14.9 s in three rounds, two of them after the fix | 11.1 s |

The first three [have been fixed](one-rule-for-a-lapse.md#what-failed). With that fix, 60 more hosts stalled and none lost a lease, three more runs of the first case kept theirs, and in four runs of the next two every caller heard within 11.3 s. The machine's load was only 55 to 90 by then.

**The last is open.** It only delays. By reading, the last check, the last listing and the commit that ends the lease each add the store's latency to the 11 s.

## Replaced tests

| change | verdict |
|---|---|
| A dead host's bounds rose from 8 and 10 s to 12, and from 22 to 24 (5d7652ce) | Looser, by as much as the promise. The exact lower bound is kept. Beside a stalling server the bound is 14 s, with the same 2 s of slack as before |
| The slow writer's signs take 6 s, where the first took a minute (5d7652ce) | Narrower, and [the proof](bugs/slow-writer-is-taken-for-dead.md) that no rule can pass the old form holds |
| Frozen rows may be followed by zeros (49104ada) | **Looser.** A field that is appended without `stored::added` passes too, if its default is zero. The ledger's tests then notice only in rows that they also decode from frozen bytes, and those of a lease's terms, an origin and a startup are only written. By reading, every field that has been appended so far has `added` |
| One plain test of a starved storm replaces two expected failures (ccdc4d30) | Stricter. It now forks leases, where the loss was seen with bare sessions, and that loss is still unexplained |
| A bare fork after an unanswered resume, a late plain copy and a `create` after a day (275950af, cf3339d2) | Each now expects its limit, and holds what is still promised. A delete by name is tested more strictly |
| 01f91232, 26e7ca2a, 3ee0685d, 2acfd47c, 308d1afc and 2043e8c2 | As strict, or stricter |

## The three proofs

- **[A late copy with no number](bugs/replayed-first-copy-applies.md)** holds, given that plain HTTP is served and that a refused key stays free. Its last remark, that a numbered copy can apply after a day, is a choice and no limit, since an `attempt` could carry its time.
- **[A `create` after a day](bugs/create-applies-again-after-a-day.md)** holds, given that a key is any text. It proves that there must be some horizon. That this is one day is a choice.
- **[`held` after a change of leader](bugs/fork-during-failing-resume.md)** holds. No further commit or message closes the gap, since the last one can always be lost.
