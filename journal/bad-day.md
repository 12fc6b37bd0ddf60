# The whole customer, on a bad day

## The question

Does a cluster with 3,000 hosts and 120,000 sessions meet the goals of `bench recovery`, and if not, what bounds it? Every earlier run shared its cores with other work, at a load of over 100, so none could tell. One machine of 32 cores that runs nothing else is the smallest that can.

## How it was measured

`bench recovery --scale full --servers 2 --server-cores 12`, with a release build, on a virtual machine of 32 cores and 62 GiB. The stand-in had the `s3` profile and kept its objects in memory. There were 32 shards, no TLS and no mounts. The harness and the objects outgrow that memory in about three minutes of load, so each run had one to three faults.

The 120,000 sessions started in 24 to 27 s. In calm a save took 65 ms at the median and 141 to 147 at p99, and the servers used 5.9 to 7.3 of their 12 cores.

| fault | each run | goal |
|---|---|---|
| one server is killed | 1.95 and 1.80 s added | 3 |
| all restart | normal after 5 and 5 s; 7 s with a million packs | 10 |
| a third of the hosts die | all run after **26.6** and **18.1** s; the others' p99 is **43** and **58** times calm | 15; 3 |
| a zone goes silent | **24.9** s; **31** times calm | 15; 3 |
| the store is away for 2 minutes | normal after **13** s; a server peaks at **4,115** MiB | 10; 3,584 |
| a flood, of 2.87 times the best rate | **35%** of that rate; normal after 4 s | 80%; 5 |
| a tenth of the hosts lose the store | **98** of 1,330 later sessions go to them | 0 |

No live server was dropped. Four runs reached their end, and read back the last save of all 120,000 sessions. The run with the first 26.6 s, and that with the flood and the sick hosts, ran out of memory before they had.

## Wrong guesses

- **The 44 s of a restart was the machine's.** That figure came from 7 shared cores at a load of 200. The only change since is [the shorter takeover](shorter-takeover.md), worth some 0.2 s on this store.
- **"A live server was dropped" was probably the benchmark's own error.** It counted every verdict in the logs. But when two servers restart, the quicker one rightly drops the other's killed run, if that port refuses it for a second. The logs of those two runs are lost, so this is by reading. Now a server logs when it finds itself dropped, and only that counts.

## What bounds the misses

**Takeovers are bound by the servers' CPU.** They were 93% busy, and the profile is flat: `memmove` has 5% of their samples, MD5 4%, `memcmp` 3%. About 5 spare cores for 18 to 27 s make 2 to 3 ms for a takeover and its first save. So 15 s needs 8 spare cores. The bystanders suffered because admission let in as many resumes as saves.

So a resume now also waits behind the saves that are queued. In one run with the seed of the 18.1 s, the others' p99 fell from 58 times calm to 11, and their worst wait from 14.2 s to 3.7. The takeovers took 23.1 s. Both goals are still missed, and `zone` was not run again.

**The outage** leaves 120,000 saves waiting. At about 1 ms each, 12 cores need 10 s.

**The flood** is of `show`, which is so cheap that refusing a call, or reading one whose caller has left, probably costs about as much as answering it. That was not profiled. A cure would have to hold calls back at the caller, as a limit on a connection's streams does.

**Sick hosts do not know that they are.** Small saves go through the log, so a host may not touch the store for minutes, and its first new session is what tells it. A trial every 2 s would meet the goal, at 1,500 requests a second for 3,000 hosts, and an idle cluster would no longer be silent. It was not built.

**The listing of packs** at a cold start stays. It is what refuses a copy of a bucket that was in use. A high-water mark is just one more object of the copy, which can be as old as the log, and a check in the background would first serve old files.

## Bounds added beside this

- A server's collectors share 256 requests for deletes and probes. The bound is not in the store's client, where the log's own cleaning would wait behind a mass delete.
- Admission reports each half second that a renewal, or a forwarded call that may be one, waits. Terms then stand still on every server. This was found by reading, and only the report has a test.

## Whether an outage makes a server grow

One run of `--scale full --share 20 --packs 0 --faults outage`, with a release build on six cores of a busy machine, sampled the two servers' anonymous memory every 4 s. They had 163 and 170 MiB in calm, 335 and 357 some 10 s into the outage, and 333 and 373 at its end. The peak of 489 MiB came afterwards.

So at a twentieth of the load nothing grows with the length of an outage. The bench's figure is also the peak of the process's whole life, and not of the outage. By reading, admission bounds the number of small saves and the bytes of large ones, but nothing bounds the buffers of all hosts' connections together. That is a lead for the 4.1 GiB at full size. It was not confirmed, and no fix was tried.
