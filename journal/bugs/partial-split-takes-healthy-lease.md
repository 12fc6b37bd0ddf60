# A partial split of the servers ends a healthy host's lease (open)

**Found by** an independent review of [the fix for servers that split in two](split-servers-end-healthy-leases.md).

**How it showed.** Of three servers, one had lost a second and was dropped. A host reached only that one. After 14 s, resumes with no takeover took 5 of its 12 sessions, in two of three trials. In a clean split they took none.

**Cause.** A dropped server raises a doubt only once no member is of use to it. While it still reaches one, a leader that it cannot reach takes the host's silence for death.

**Fix.** None was tried.

**Test.** `test_a_partial_split_ends_no_lease_of_a_host_that_is_heard` in `scenarios/test_partial_splits.py` is the expected failure. Its first draft cut the dropped server from the member that did not lead the shard, and the lease lasted.
