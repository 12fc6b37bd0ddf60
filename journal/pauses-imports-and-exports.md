# Pauses, imports, exports and idle trials

These were the largest gaps after [turns](cost-of-a-turn.md) and [streams](streams.md). `scripts/time-turns.py` times them all. The figures are from release builds on the `s3` profile and on tmpfs, with the old and the new one after the other. The machine had a load of 80 to 120 on 32 cores, so counts of requests and CPU say more than the times do. The new server and host were not measured on a quiet machine. At a load of 15 the old ones took 90 ms for a pause, and 4.7 s for the import or 11 with its index. The export took 18.4 s there, and 8.4 with only the client changed.

## A pause in one commit

The host appended its last record, waited, and then released the lease and waited again.

| option | verdict |
|---|---|
| Send both calls at once, and let the release wait for the record. | They share a slot only by luck, and the server needs a new kind of wait. |
| Answer the last record as soon as it is staged. | The host would call writes saved that a new leader may lack. |
| **The last record carries the release.** | Kept. It is one transaction, and a repeat gets the first answer. |

| p50 ms of 60, after a command that wrote 4 KB | before | after, two runs | goal |
|---|---|---|---|
| open | 106 | 62, 62 | 50 |
| sealed | 99 | 56, 62 | 50 |

The commit is 39 ms of that. With no store a pause took 18 to 32 ms, which includes ending the container before the last save. So the goal is missed by that part, at this load.

The release is now committed before the host knows that its save is. A heartbeat that still claims the lease has the leader revoke it, and that can overtake the answer. The host would then report lost writes. So a host that is fenced after it has sent such a record sends it once more, and believes the answer. A pause that shares its cut with a fork keeps both commits, since a fork may need a fold afterwards.

**Unexplained.** A pause that follows only a `put`, with no command, takes 100 to 155 ms, and took 140 to 153 before. It is as slow with no store, so the time is the host's. It was not profiled, and [has since gone](profiles-of-calls.md#a-pause).

## Git's index in an import

An archive has gone by when its index is read, so each tracked file was read back from the store with a GET of its own.

| option | verdict |
|---|---|
| Hash every file as a blob while it passes. | It hashes the whole image twice for the sake of a small part, the kind of hash is not yet known, and a shared layer does not pass at all. |
| **Sort the tracked files by their place in the packs, and read each stretch of 256 KiB once.** | Kept. It serves pulls and builds too. |

| an image of 1.1 GB and 50,375 names, of which git tracks 6,726 | before | after |
|---|---|---|
| GETs with the index, against about 125 without | 5,533–5,552 | 238–252 |
| seconds with it | 16.9, 20.3, 22.2 | 15.0, 13.6, 9.5 |
| seconds without it, just before | 11.1, 13.3, 10.9 | 15.2, 12.5, 11.7 |

So the index added 6 to 11 s, and now adds about one or less. The goal of 3.5 s was set for an image of half the size, which took 3 s without its index on a quieter machine. [Python misses it there](profiles-of-calls.md#importing-and-exporting-an-image).

## Python's export

| the same image | seconds | of the client's CPU |
|---|---|---|
| as it was | 25.9, 28.2, 24.4 | 21.1, 17.8, 17.5 |
| headers parsed once, the last directory kept open, no pathlib, and our own `pread` and `pwrite` | 12.7, 12.3, 9.5 | 7.5, 7.6, 6.3 |
| also no pax header where none is needed, and reads of 1 MiB | 12.9, 7.7 | 5.6, 4.5 |
| the command line | 5.8 | |

In the run of 9.5 s the download took 4.6, `tarfile`'s parsing 3.1 and the unpacking 1.7. The goal, a third of the old time, is met in CPU, and in time by one run of two, since the three follow each other. Unpacking while it downloads would hide two, but a retry would then have to take up a directory that is half made. Parsing meanwhile needs a thread that blocks for the whole download, and many exports could use up the pool that their writes need.

## Idle trials

| % of a core, over 30 s | trainer | server | four hosts |
|---|---|---|---|
| no trials | 0 | 0.67 | 0.70 |
| 256 trials | 0.18 | 0.65 | 0.97 |
| 256 with an entrypoint | 3.0 | 4.9 | 3.2 |

The goal of 1% has been met since the clients' probes went, except where a task has an entrypoint. Each of those waits for news of it, with a call every 10 s.

| option | verdict |
|---|---|
| A longer wait. | Clients take 25 s of silence for a lost server, so it gains a half at most. |
| No wait, since outcomes say `first_ended`. | An idle trial would no longer fail when its entrypoint ends, which a test requires. Under an init no outcome says so. |
| Hosts list the leases that have news in their heartbeats, and `notices` passes that on. | It would leave one call a second for a client. Not built. |
