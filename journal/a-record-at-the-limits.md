# A record at the limits

## The question

Records of clients' calls have been checked only on one machine, with small files. On separate machines, with sessions that start from a 2 GB base and write 50 MB:

1. Does the record keep the promises while forks of 16, merges, moves and collection run beside drains, kills, cuts and freezes of 90 s?
2. As the load rises, with each server held to the packaged 4 GiB, what gives first, and at what size?
3. Are live servers dropped after their requests to the store time out, as in two earlier runs, and why?

One machine cannot answer these. Its hosts, servers and store share their cores, and no link lies between them.

## The answer

- In 2.8 million calls no saved write was lost, no state was wrong, and no ended lease was served.
- With 50 MB a session, the hosts' cores gave first, at about 2,500 live sessions on 96 cores. Beyond that, single hosts fell into reading one piece at a time, which is a bug.
- With small saves the servers' cores gave, at about 3,400 commands a second on 12 cores. No server was killed for memory. The highest use was 3.46 GiB.
- No live server was dropped, so the third question stays open.

## The layout

It was one run of an hour, on a release build of 0.9.0 at `8ee1c00a`, with TLS, crun and 16 shards. It took 133 core-hours.

| machines | cores each | ran |
|---|---|---|
| 1 and 1 | 8 and 4 | the stand-in with its `s3` profile, for the packs and for the log, in memory |
| 3 | 4 | a server with default settings, in a cgroup of 4 GiB |
| 2 | 4 | the trainers |
| 12 | 8 | two hosts, each with room for 400 leases |

Traffic passed through tunnels that used the machines' own cores. Over the hour a machine lost up to 12% of its time to the hypervisor, and up to 39% for 20 s.

## The load and its judge

The base was an image of 2.08 GB in 42,000 files. A parent forked 16 ways, and each child wrote new data in steps, through `exec`. Children also moved, rolled back, paused, and were taken over in the middle of a command. One to three were merged back, singly, in a race or in one call, and the rest deleted. Families differed eightfold in pace, and a few files took most of the shared edits and the reads of the base. Half were open, and the others sealed, on FUSE or an overlay.

Each block of a file names the seed of its bytes. Every lease began by reading all that its family had written, and 100 files of the base. A judge that shares no code with forklog replayed the record. Each state had to be a prefix of its session's writes, no shorter than the last confirmed one, and each merge's files and conflicts had to be those of a three-way model.

On one machine, a program that claimed saves without making them was caught six times. Of 123 answers that were falsified afterwards in the machines' records, in eight ways, all were caught. The judge was itself wrong three times, and was corrected: on the positions of several sources in one merge, on a key whose session was deleted, and on the order of a racing merge that brings nothing.

## The stages

The store could hold about 28 GB, so larger stages had data that compresses more. That spared the store and the links, and made packs smaller. *Live* is the highest sample. *First* is a lease's first command, in the worst half minute.

| | each child writes | share that is random | live | faults | first, p99 s | what gave |
|---|---|---|---|---|---|---|
| a | 50 MB | 1/3 | 255 | signals, drains | 7 | nothing |
| b | 50 MB | 1/6 | 1,060 | those, and 8 cuts | 15 | nothing |
| c | 50 MB | 1/26 | 3,060 | none | 5 | hosts were 60 to 94% busy |
| d | 50 MB | 1/64 | 7,240 | signals, drains, 4 cuts | 163 | hosts' cores, and then single hosts' reads |
| e | 50 MB, with 512 parents forking at once | 1/64 | 8,030 | none | 181 | the same |
| f | 50 MB, with hardly a rest | 1/3 | 460 | the store's link cut down to 1,000 and then 200 Mbit/s | 58 | that link, which had carried 570 MB/s. It recovered within a minute |
| g | 1 MB, in 40 steps | 4/5 | 8,180 | signals, drains, 2 cuts | 46 | servers, at 90% busy. One gave two shards away |
| h | 50 MB, with 5,000 small files | 1/21 | 2,580 | signals, drains | 61 | hosts' cores |
| i | as g | 4/5 | 9,160 | two servers cut off for 90 s, and the store's link at 300 Mbit/s for 70 s | 28 | the last server. Later commands took up to 106 s, and no lease was lost |

Stage d wrote about 3.8 GB a second, as stage c had, with over twice the families. After e and after i, every server and host was killed, the caches were wiped, and garbage was collected. Then 5,288 kept positions were read again, and all were right.

| in all | |
|---|---|
| calls | 2,833,095 |
| written | 3,987 GB |
| leases; states read and judged | 225,898; 260,388 |
| confirmed `fsync`s and their like | 1,113,061 |
| forks of 16; of one | 7,313; 27,205 |
| merges applied; refused | 12,167; 2,468 |
| moves; roll-backs | 22,849; 10,664 |
| faults of hosts under load | 18 kills, 16 freezes of 90 s, 9 of 4 s, 13 drains, 9 SIGTERMs |
| faults of servers under load | 5 kills of one and 1 of all, 7 freezes, 4 SIGTERMs |
| cuts | 15 |

Each of the 4,312 leases that ended unasked was on a host that had been struck or cut off. Servers logged 21 verdicts to drop a server, and each followed a signal to that server or a cut. No node ended by itself. A host used at most 3.7 GiB.

## What was wrong

**A host stays narrow.** In stage e, with no fault, busy hosts took their links for narrow ones 20 times. In stage d one did so 0.3 s after a freeze. It then made one GET at a time, 1.5 MB a second at best, with up to 427 reads queued, and read nothing from its peers. In stage d first commands took up to 195 s, and up to 163 s as the cluster fell idle. They reported no outage. The mode ends only through reads that fill a piece of 160 KB, and these packs were smaller. On one machine, a second of a narrow link made 38 MB of small packs take 20 s in place of 0.9, in three runs of three. The entry through busy cores did not repeat there.

**A fork of a dead host's lease is `held`.** It should be `fenced`. It happened twice, and repeats on one machine whenever the fork is the first call to meet the lapsed lease.

## Left open

- Of 1,517 callers of frozen hosts, 457 heard `fenced` after more than 13 s, and the last after 28 s. That includes the trainer's own retries, and other faults overlapped some. They were not told apart.
- One host logged a failed file operation, as a pack was not in the store. No command's answer showed it. That host was just then learning that its leases were lost, so a lost lease may have read what had been collected.
- `check` had not finished after 150 s on 7.4 GiB of packs, and was stopped. It passed earlier, when only the base remained.
- In stage g the store grew to 27 GB, for 18 GB of writes. Collection brought it back, and 685 MiB remained at the end.
- The target's 40,000 sessions and 3,000 hosts, and ancestry 200 deep, were not tried. The judge knows nothing of renames, policies, times, inode numbers or time limits.
