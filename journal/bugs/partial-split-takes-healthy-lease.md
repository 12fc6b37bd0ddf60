# A partial split of the servers ended a healthy host's lease

**Found by** an independent review of [the fix for servers that split in two](split-servers-end-healthy-leases.md).

**How it showed.** Of three servers, one had lost a second and was dropped. A host reached only that one. After 14 s, resumes with no takeover took 5 of its 12 sessions, in two of three trials. In a clean split they took none.

**Cause.** A dropped server raised a doubt only once no member was of use to it. While it still reached one, a leader that it could not reach took the host's silence for death.

**Fix.** It raises a doubt as soon as one member is of no use to it, and still replaces the members only if all are. A server that has also lost the store can raise none. So any server now sends the heartbeats for a peer that has stopped answering through one that answers, in one hop.

Doubts alone would have kept [a dead host's leases](split-keeps-dead-hosts-leases.md) in more kinds of split, so that was fixed with this.

**What is left.** A server that reaches neither the store nor any member cannot be told from a dead one, and nor can a host that reaches only that server.

**Tests.** `test_a_partial_split_ends_no_lease_of_a_host_that_is_heard` in `scenarios/nodes/test_partial_splits.py`. Its first draft cut the dropped server from the member that did not lead the shard, and the lease lasted. `an_outsider_that_reaches_only_some_members_keeps_the_leases_of_a_host_that_it_hears` in `crates/testbed/sim/tests/lost_hosts.rs` also takes the store away, and fails without the detour.

**Cost.** The roster is written a few times a second during a partial split, as it was during a whole one.
