# Checking 0.8 from outside

Somebody who had written none of this release recorded what clients sent and got back while nodes failed, and checked the record against [the promises](../docs/promises.md). The recorder shares no code with [the project's checker](history-checker.md). It ran a debug build of fd522e59, which is from before the new rule for time limits, on one machine whose load was 80 to 330 on 32 cores.

[The last check](checking-0.8-last.md) of this release has an entry of its own.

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

## The second record: both data paths, moves and streams

Again the checking was done by somebody who had written none of these mechanisms. The machine's load was 60 to 330 on 32 cores, and a build took up to ten minutes. So **no run was of the last commit.** Each used a build that had the mechanism under test, from 3d8c0893 to 86d6a3cf, or one of the overlay, the moves, the streams, the time limits or the unfrozen cuts from before they landed.

### What was recorded

| run | runs | calls | faults that struck | what was checked |
|---|---|---|---|---|
| [`--sealed`](checker-scenes.md#sealed-sessions), on FUSE | 4 | 1,616 | 219 | 322 leases left a prefix of their work, and each of the 294 that had told of a step had it |
| `--sealed`, on the overlay | 5 | 1,568 | 234 | 318 and 286 |
| [`--moves`](checker-scenes.md#moves-and-roll-backs), on FUSE | 2 | 425 | 10 | 1,498 turns found just the turns before them; 96 roll-backs |
| `--moves`, on the overlay | 2 | 684 | 51 | 2,888 turns; 160 roll-backs |
| the usual run, of 6e04825e | 1 | 2,191 | 32 | every line of its summary, with 2,075 file operations and 4,249 in races |
| `--outages` | 1 | 975 | 20 | every line of its summary |
| the recorder of the first record, on 6e04825e | 1 | 4,324 | 35 | its list of promises, with 839 file operations, 66 late copies and 34 roll-backs |

The calls of the first four rows leave out those of the listeners and the trainers. The faults were kills, wipes, freezes, drains and takeovers of hosts, and full disks; kills, wipes and freezes of one server or all; and errors, corrupt replies, outages and narrow links at the store. The last two rows also had partitions and upgrades in place.

**None of these runs lost a write or gave a wrong answer.** The last row's judge flagged one `gc` that was `unavailable` for 90 s of faults, as in the first record, and the other five succeeded. With the gate opened on purpose, a loss showed on each of the 16 gated ways out.

Three more runs failed, and are not in the table.
- One was the checker's fault: it expected one line of error at a full quota, and `cat` prints one for each file.
- Two runs of `--moves` gave up on trainers that took no turn for two minutes. Containers then took 30 to 170 s to start on the whole machine, with dozens of `runc` waiting for the kernel's lock on cgroups. One trainer was `interrupted` for that. The second run also found the fourth fault below, and its seed passed after the fix. Since this run demands progress, CI does not play it.

### Beside the record

| tried | result |
|---|---|
| 57 stories of links, moved directories, attributes, holes, mappings, git, SQLite, `make`, a virtual environment and `dpkg` on the overlay. After each step, a fork on each path was compared with the live container, and that with FUSE | Every fork was exact, but for the first fault below. The overlay refuses `splice`, a device 0:0, `RENAME_WHITEOUT`, and `copy_file_range` from an inherited file, and it allows the punches that FUSE refuses |
| [The comparison with plain runc](checker-scenes.md#exec-against-dockers-defaults), on the overlay | 267 commands agreed, 15 differed as the manual says, and 20,786 paths were alike. The plain side's root was a directory, and no overlayfs |
| 30 ways to sync on the overlay, each followed by a line of output | All were saved by then. An `fsync` of an unchanged file was not, which is the known exception |
| Siblings that read one lower through an outage, or kill their readers; deleting, trimming and collecting under a reader; a takeover and a time limit in a copy-up; killed hosts | No wrong byte or outcome, and no loop device was left |
| Five programs that try to turn their time-out into a stall, on each path | All were `timed_out`, with no outage |
| `exec --sync` in 20 situations, sealed and open, such as a time limit, a kill for memory, a repeated key, an outage, and a takeover in the save | No fault |
| Streams: sizes around 512 KiB, cut archives, reused keys, a full quota, and 26 round trips of 12 MB while servers were killed and frozen | No fault |
| 18 kinds of state in a container, and then a drain | The third fault below. A move also changes `st_dev`, and on the overlay a new file's `st_ino` |

### Found

| fault | harm | state |
|---|---|---|
| On the overlay a program could make a file named like git's hook. No fork on an overlay could then be made | an agent could void its score | fixed in 8ace7945 |
| A drain's fresh survey was paired with an older checkpoint. If a background job had ended in between and the host then died, `carry_on` went on without the job's writes | a silent loss | fixed in 86d6a3cf |
| A move undoes a mode or a link in `/dev`, or the mode of `/etc/hosts` | a wrong answer | [open](bugs/a-move-undoes-modes-outside-the-workspace.md) |
| With `carry_on`, a host that died between a `put` and its save ended the trial | a lost trial, with an error | fixed in 86d6a3cf |

The second was found by reading the client and then confirmed. Random faults did not find it, since it needs a job that ends, a drain with no room, and a death, in that order.

### Not checked

- The adapters' moves and a trial's `merge`, `--drain-on-sigterm`, `--host-timeout`, and a move's place in a full cluster.
- The mended time limits on a full link or behind a cut, and the pacing of resumes and the routing to leaders at any scale.
- crun, gVisor, any kernel or kind of cgroups but this machine's, `--image` on the overlay, and an upgrade in place beside an overlay.
- On the overlay: the checker's usual workload, which needs a path, damage in a lower, and a clock that is set back.
- Builds, zones under faults, and any real object store.

### Replaced tests

These were judged by reading.

| change | verdict |
|---|---|
| Proxies lose `/v1/roll-back` in place of `/v1/resume`; a cached page is locked (67736bff) | As strict |
| The tests of `get`'s versions, unfinished `put`s and live downloads use streams (b2b1ff2e) | As strict |
| `test_late_exits.py` stands for an earlier test under gVisor | As strict. Its doubt is injected, so it no longer shows that a real outage leads there |
| Two tests of limits become expected failures again | Stricter |
| In `test_full_links.py` the case of drops went from 1 Mbit/s with a queue of 50 ms, which failed, to 8 Mbit/s and 20 ms | **Narrower.** The first form is an open bug, and had no test when this was read |
| A test of git's hook no longer counts the disk's writes (ab4ae394) | **Looser,** though write-back made the count unsound. Nothing now shows that the hook causes no freeze |

### More seeds of the queue

On de5e972c, `trials_that_need_one_host_end_through_every_fault` of `sim/sharing` was run with the seeds 2 to 45, by `QUEUE_SEEDS`. Seed 2 passed a team's limit. Seeds 16 and 19 hung, in [a deadlock that spans a limit and a host](bugs/a-deadlock-across-a-limit-and-a-host.md).

## The third record: the E2B front, spare containers and the pause in one commit

Once more the checking was done by somebody who had written none of the code, with seeds from 7701 to 7753 that no earlier run had used. The machine's load was 20 to 440 on 32 cores.

The promises that were checked are those of the brief and of [promises.md](../docs/promises.md), with these from other pages:

| page | promise |
|---|---|
| [sealed.md](../docs/sealed.md) | Nobody outside a container hears of a sync that a crash can undo |
| [file-systems.md](../docs/file-systems.md) | Every save of an overlay is one instant, and its calls answer as a plain disk's do |
| [spot-machines.md](../docs/spot-machines.md) | A move loses and repeats no turn, and drops nothing in silence. A roll-back gives its checkpoint, once |
| [outcomes.md](../docs/outcomes.md) | A stall stops a command's clock, and no program can cause one |
| [e2b.md](../docs/e2b.md) | A command has its own outcome, or an error that nobody would score. A paused sandbox is kept, a fork equals its parent, and a process or a file in memory is never lost in silence |

### What was recorded

These runs used a debug build with all of this release's mechanisms. Its source differs from that of 69970f89 only in help texts, a benchmark, the wording of one refusal to move, and in having the pause that ends a shim whose container is still starting.

| run | runs | calls | faults that struck | what was checked |
|---|---|---|---|---|
| `--sealed`, on FUSE | 1 | 519 | 77 | 114 leases left a prefix of their work, with all that they had told of |
| `--sealed`, on the overlay | 1 | 506 | 77 | 110 leases |
| `--overlay` | 1 | 223 | 37 | 120 saves were instants of 60,462 random steps |
| `--moves`, on FUSE | 2 | 794 | 59 | 3,808 turns and 185 roll-backs. One run stopped early, as told below |
| `--moves`, on the overlay | 1 | 320 | 23 | 1,616 turns and 76 roll-backs |
| the usual run | 1 | 6,635 | 70 | every line of its summary, with 12,359 file operations and 72,005 in races |
| `--outages` | 1 | 2,581 | 20 | every line of its summary, with 6,819 file operations |
| the recorder of the first record | 1 | 11,382 | 28 | its list of promises, with 3,202 file operations |
| [E2B's own SDK](experiments/e2b_record.py) through two fronts, once on each path | 2 | 3,836 | 45 | 1,042 outcomes, 1,349 lists of turns, 440 files, 87 forks and snapshots, and 81 calls that failed |
| in all | 11 | 26,796 | 436 | |

Ten more runs of the same kinds, on release builds from before the last changes, made 29,449 calls under 366 faults. The faults were those of the second record, and kills and freezes of a front.

**None of the 21 runs lost a write or gave a wrong answer.** Two of them failed, since a check asked for more than is promised. Neither seed was played again.

- `--moves` with the seed 7744. A host was wiped just as a roll-back was mounting there, and both servers then restarted. The call was `unavailable` for 25 s, until that host was back, and then `fenced`. A repeated resume may be that, and the Python client goes on from it. The checker's trainer calls the command line and takes any refusal for a breach. It now allows `fenced` once any fault may strike, if a repeat with that key is `fenced` too.
- E2B's SDK, with the seed 7702. A front was killed during a command, whose outcome its host then kept for 30 s. The sandbox would not leave that outcome behind, so a drain with 12 s of notice ended it, with "Do not score it". The recorder now allows that for any sandbox that has had a command fail.

### Found

All three were in the E2B front. The first two were found by reading it, and the third by a race that was aimed at the first. The random runs on the same build met none.

| fault | harm | state |
|---|---|---|
| A `set_timeout` that raced with `pause` wrote back a stale label. The pause succeeded, and the sandbox was deleted at its deadline, in four tries of eight | a loss | fixed in bd7b6a93. Then 16 of 16 were kept |
| An outage of 6 s that ended over 2 s before a command's `timeout` gave a plain timeout. One that made `timeout 3 cat` fail gave that exit code | an outage was scored | fixed in 039ddfa4. An outage of the store and a frozen host, server or front now each give "Do not score it" |
| Callers that raced to connect and pause were told that the sandbox's host had failed, four times in 20 s with no fault | a score was voided | fixed in bd7b6a93 and 039ddfa4. Then it was not seen in 40 s |

A command with a `timeout` of 0.9 s on a dead host still gets a timeout, as [the manual](../docs/e2b.md#failures) says.

### Beside the record

| tried | result |
|---|---|
| What a container sees of its mounts, capabilities, limits, cgroups, devices and network, against 0a05fc37. That was under runc and crun, in four kinds of session, in a first storm and in a second | The same, but that `/proc/1/fd` is now a read-only bind. No two of nine siblings shared a namespace or a file |
| Nine sealed spare containers on each path, which synced and then connected out during an outage | No connection came before the store was back, and all came after |
| A storm after an upgrade in place, and after a kill of the zygote, the spares or the host | Every command ran, and no process was left in the end |
| Six programs that try to turn their time-out into a stall, through `exec` and through the front, on each path | All 24 timed out, with no outage |
| 4 s of an outage, or of a frozen store, host or server, under a limit of 3.5 s, on each path | All eight commands succeeded, and reported 3.5 to 4.2 s |
| Paused E2B sandboxes that were woken just after a host was killed or frozen | All had their files |
| About 50 odd uses of E2B's SDK: names, signals, two readers, 100 commands at once, snapshots of snapshots, another team's key, and an upgrade | No wrong answer. Process ids start again in each lease, which the manual now says |

Once, two of these scripts waited for two minutes for their first containers. A benchmark was running about 400 containers on the machine, and runtimes were queueing for the kernel's locks. That is the likely cause, and it was not proved.

### Not checked

- Of the front: the SDK for JavaScript, TLS and wildcard names, ports, terminals, watches and builds, and a full cluster. No fault was planted to prove that its recorder's checks can fail.
- A server that gives a shard away under load, the pacing on a narrow link, a store that refuses one object, and a `sync` that waits for another host. Only their authors' tests aim at these.
- The bounds in seconds on a dead host or server, the queue's order, and a host that is frozen for 90 s.
- The adapters, `--drain-on-sigterm` and `--host-timeout`, builds, and the zones and presets of merges.
- crun under faults, gVisor, any other kernel or kind of cgroups, more than one machine, and any real object store.
