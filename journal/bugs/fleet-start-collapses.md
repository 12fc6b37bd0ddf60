# 3,000 hosts never started on a store that queues

**Found by** `bench recovery --scale full` on a machine with a slow disk (see [what 0.7 costs](../cost-of-0.7.md)), and then
by giving the stand-in 1,500 `fsync`s a second.

**How it showed.** 0.6 began its sessions after about 40 s on such a disk, and 0.7 never did. Every host said that it could not
use the store.

**Cause.** It was a retry collapse. A starting host wrote a proof and a trial sign of life at once, and hedged each to three
copies with no budget. When its periodic read failed it added a trial write. It gave all of them up after 5 s, and began again
0.1 s later. The stand-in, unlike S3, queues what it cannot do, and carries out a write whose caller has left. So the queue stayed
longer than anybody's patience, and all of the store's work was wasted.

**Fix.** `crates/common/net/src/same_store/trials.rs` has the rule for all such writes.

- A host hedges none of them, and writes its sign before its proof. Its repeats after a refusal, and its deletes, draw on a
  budget with no free allowance. A server's hedges draw on a budget too.
- After a write that gets no answer, a host pauses for a random part of a window that doubles from 4 s to 32 s. It then reads
  the object. If the object is there, the write counts. It writes again only once a read has been answered, so an outage does not
  widen the window.
- A host keeps one proof until a server gives a verdict on it, and shows it to every server whose challenge came before it was
  written. A server that challenges later gets a new one, since its store could be a copy that was taken in between.
- A host that has lost the store reads before it tries a write. For that trial only an answer counts, since a save needs one.

**What was tried.** The model is in `same_store/tests.rs`: the real proofs under a virtual clock, with 3,000 hosts, 3 servers,
and a store that does 300 writes or deletes a second in turn. The work itself takes 40 s.

| design | result |
|---|---|
| one write in flight for each host, no hedges, a doubling window, a new object for each attempt | not started after 120 s and 25,084 writes |
| the same, but a host keeps its object and reads it back | started in 78 to 87 s, with about 11,700 writes (60 runs) |

The first row was a wrong guess: that backing off is enough. It bounds the load, but the fleet then settles where the queue is as
long as the timeout. Every write that waits longer is wasted, each success lets its host write again at once, and the unlucky
hosts sit out long windows. Counting the late writes makes progress certain at any length of queue.

A pause for each server, as the first prototype had, does not bound a host's rate. A host calls all servers after a failure, so
its attempts queue behind each other and one is always writing.

**Cost.** A write that is lost costs a starting host 5 to 9 s, where a hedge cost it 0.25 s. If a host's keys may not read under
`cluster/alive/`, a late trial sign cannot count, and only the window protects the store from those.

**Tests.** `crates/common/net/src/same_store/tests.rs`.
