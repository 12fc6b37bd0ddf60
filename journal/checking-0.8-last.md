# The last check of 0.8

This goes on from [the first three records](checking-0.8.md), and holds the system to the same promises. Again the checker had written none of the code, apart from the one fix below, and used new seeds. It adds what those records had left out: Harbor and Inspect, gVisor, a server that gives a shard away, and the mechanisms that came last. Everything ran on one machine of 32 cores, under Linux 7.3.

## The last record

**All 19 runs used a release build and the Python client of a41aae26, and none broke a promise.** They ran side by side, at a load of 57 to 120, with seeds from 8901 to 8919.

| run | calls | faults | what was checked |
|---|---|---|---|
| the checker's usual run | 7,198 | 85 | every line of its summary, with 12,502 file operations and 73,147 in races |
| `--outages` | 1,934 | 20 | every line of its summary |
| `--sealed`, on FUSE | 652 | 99 | 146 leases left a prefix of their work, with all that they had told of |
| `--sealed`, on the overlay | 411 | 67 | 86 leases |
| `--sealed`, under gVisor | 294 | 44 | 62 leases, on 14 of the 18 ways out |
| `--overlay` | 196 | 41 | 105 saves were instants |
| `--moves`, on FUSE | 471 | 40 | 2,204 turns and 113 roll-backs |
| `--moves`, on the overlay | 347 | 41 | 2,487 and 82 |
| `--moves`, under gVisor | 140 | 25 | 401 and 32 |
| the recorder of the first record | 19,070 | 54 | its list of promises, with 1,852 checks of saved writes, 2,757 of positions and 134 of merges |
| the same under `ulimit -n 768`, with floods of 800 connections | 21,479 | 23 | the same list. Servers often ran out of places for callers, and no node logged a lack of descriptors |
| the same with starved servers | 7,133 | 12 | the same list, while five shards were given away |
| [E2B's SDK](experiments/e2b_record.py), on FUSE | 2,180 | 21 | 574 outcomes |
| E2B's SDK, on the overlay | 2,638 | 20 | 650 outcomes |
| [Harbor and Inspect](experiments/adapters_record.py), on FUSE | 1,262 | 15 | 70 trials had the score that they had earned, and 38 were marked as disturbed, each beside a fault |
| the same on the overlay, with `carry_on` | 1,512 | 12 | 97 and 11 |
| [moves whose requests come late](experiments/late_moves_record.py) | 680 | 16 | 670 turns and 26 moves, with no workspace lost |
| upgrades in place, while leases with an `--image` begin and end | 1,067 | 17 | 369 commands read the right bytes, 76 sandboxes showed no secret, and no descriptor of FUSE was left |
| **in all** | **68,664** | **652** | |

The nineteenth run read 1.8 MB through a link of 1 or 2 Mbit/s, three times. The bytes were right through the store's errors and a peer's death, and an outage of 5 s was reported as 5.0 s. No read ended before the link was widened after 40 s, so only part of each came in pieces.

The calls of `--sealed` and `--moves` leave out those of the listeners and trainers. Under gVisor the checker was told to expect the file system `9p`. Ten kinds of answer were falsified in the record with starved servers, and each was caught. No fault was planted for the recorders of E2B's SDK and the adapters.

The first recorder's judge still excused a lease that was lost to a short freeze in a cut. That bug is fixed, so we took the excuse out.

## The earlier runs

Twenty-two runs of these kinds, on c0c487c0, 42389ceb and c576f321, made 65,763 calls under 617 faults. **None lost a write or gave a wrong answer.** Three of them failed. So did one more, which ended before it printed its counts, and we stopped another.

| run | what happened | verdict |
|---|---|---|
| late moves, seed 8807, not counted | At least four of seven workspaces were lost, each with an error | [A bug, in two forms](bugs/a-late-move-outlives-its-answer.md), fixed in 6122474d |
| the usual run, seed 8831 | Twelve calls of `enter` were `unavailable` after 30 s, and two hosts took 33 and 41 s to start | **Unexplained.** The load was 150. Commands in a separate cluster stood still too, until the same second. So we suspect the kernel's locks, as in the earlier records, but we have no stacks. It was not played again |
| `--moves`, seed 8836 | A roll-back succeeded, its host was killed, and its repeat was `fenced` | That is promised, so the check was wrong. It now asks why the new lease has ended (b3053363), and a second reader accepted that |
| `--sealed` under gVisor, seed 8819 | A container of 48 MiB was killed for memory | gVisor itself takes about 55 MiB, and the outcome said `out_of_memory`. The manual now says so, and later runs under gVisor give 104 MiB |
| `--sealed` under gVisor, seed 8815, not counted | Nothing was heard through the names of processes | We stopped it, and left that way out with the three that need a network. We did not find out why |

### A shard is hard to give away

Our first three runs with starved servers moved no shard. With the whole process under a quota of CPU, the server either kept its shards or was dropped. With only its answering threads under the quota, a flood of `list` took 5.7 s a call and moved none either, probably since those calls wait after they have been let in. A flood of `cluster/status` did. So this is safe when it happens, and its signal is as weak as [the known issue](../docs/known-issues.md) says.

## Beside the record

| tried | result |
|---|---|
| The one failure of `test_failover`, whose call was `unavailable` for 120 s | **Not reproduced.** In 221 runs of the two tests' steps, calls worked again within 4.3 s |
| 694 more freezes of a server: in a start, after a restart or a stall of its peer, and under saves | All recovered within 9.5 s. Each was thawed only after that, since the records' short freezes would hide a hang. The failure itself was in an unfinished build, and left no logs |
| Whether a program can make its overlay's disk fail a request, and so void its score. There were 18 uses of direct I/O, vectors, flags, `fallocate`, kills and shortage of memory, with the host's disk on ext4, XFS, btrfs and tmpfs, and sectors of 512 and 4,096 bytes | None of the 108 ended a lease. The disks with large sectors were loop devices, so a real one may be stricter |
| Whether a program can void its timeout through E2B's SDK. Seven busy programs ran as the command and as a daemon, under timeouts of 0.3 to 3 s, on each path | All 84 timed out, and all 28 transfers of files succeeded |
| Harbor and Inspect under 14 drains alone | All 90 trials kept their scores |

## Replaced tests

These were judged by reading.

| change | verdict |
|---|---|
| The overlay's twins go on past a small tree (e1bbbdbc) | As strict. Each run that passed before makes the same comparisons, and files that the storm never names must survive it |
| `--moves` accepts a `fenced` roll-back (4c5ec3aa) | **Looser.** Any such refusal passed once faults had begun. Now the new lease must have ended because its host was lost or drained, and the old one must have ended. A forced kill passes that, and a pause does not |
| The check of upgrades leaves out 0.1's inode numbers (5e237071) | **Wider than the manual.** It left out all of them, even after the upgrade. Now only a number of 2^30 or more may change, in a state that 0.1 wrote, and a store of 0.1 passes |
| It builds nothing with 0.6 | Sound. `cli/old_stores/built` has such a base, and the manual has the rule |
| It leaves `.git/config` out when it compares an import with its source | Sound, since the import adds lines there. Across the upgrade the file is compared. Here nothing checks that its own lines are kept |
| The frozen host's writers must exit with 125 and "has ended because" | As strict. Only a `fenced` error has those words, and two more calls must be `fenced` |
| A client returns to a leader that answers (1cf4e786) | As strict. It used to demand the bug, and still demands that no call goes to a leader that is cut off |
| After an outage, E2B's next command is refused too (e1a49e43) | It follows a new rule, which voids one more call of a sandbox that was void already. The known issue's test became a plain one |
| 228941d8, ee83e412, c0c487c0, 7b2c9f82, ff41d58c and the formats in a test of the hand-over | As strict, or stricter |

## The proofs of new limits

- **[A transfer through E2B's SDK, and a frozen front](timeouts-through-e2b.md#what-no-front-can-tell)** hold. The SDK's timeout bounds the whole request, so no interim answer could put it off.
- **A silence in a timeout's last 2 s** holds only for a silent host, given that its link may be narrow. The limit now says that it is a host's.
- **A machine that thrashes, and a skipped run of BPF before Linux 6.7,** had no proof. A cap on the containers' common cgroup, and a refusal of overlays on those kernels, were not ruled out. Both are known issues again.

## Not checked

- The bounds in seconds on a dead host or server, the queue's order, and a host that is frozen for 90 s.
- Builds, zones and presets of merges, `--drain-on-sigterm` and `--host-timeout`.
- Of the front: the SDK for JavaScript, TLS, ports, terminals and watches.
- mini-swe-agent and SWE-ReX, the adapters with open sessions, and their transfers of files and entrypoints under faults.
- Under gVisor: a network, the names of processes, and the checker's usual run.
- A full share of descriptors for hosts, which needs more hosts than ran here. We did not look whether that for the store filled.
- crun beyond the narrow link, any other kernel or kind of cgroups, more than one machine, and any real object store.
