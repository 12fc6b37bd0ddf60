# `delete --label` deleted some sessions beside a stalled host's

**Found by** the independent test of [the fix for short stalls](short-stall-ends-a-lease.md).

**How it showed.** One of four labelled sessions was mounted on a host that stalled for 7.7 s. The command deleted the other three, and then failed on that one.

**Cause.** The client goes by `live`, which turns false 7 s after a heartbeat. The delete itself gives the host longer, and the host woke. Python's `delete_labelled` and a `delete` of several ids made the same mistake.

**A first fix, which fell short.** Sessions that had a holder were deleted first, and the rest only once those had gone. If several leases showed as lapsed and the host of one woke, the others' sessions were still deleted.

**Fix.** The deletion has two phases. A `delete` with `prepare` runs the same code up to the point of no return: it checks the labels, and ends the lease if it has lapsed. The clients prepare every session that has a holder, and delete only once none has. An ended lease cannot come back, so no waking host can refuse the second phase.

**What was rejected.** A `live` that waits for the verdict would not do, since a host that was found dead gets its lease back if it wakes before a call ends it. A `sync` of each doubtful lease would settle them all before any deletion. But by reading it is `unavailable` for an expired lease of a cut-off host, whose session a delete must take.

**What is left.** A refused command may have ended other leases, which had lapsed and which any resume would have ended. A session that somebody resumes between the two phases still stops the second, since sessions of several shards cannot be deleted in one commit. The command then says how many it deleted.

**Tests.** `test_a_delete_by_label_deletes_none_beside_a_host_that_wakes` and `test_a_delete_by_label_spares_a_dead_hosts_session_beside_a_host_that_wakes` in `scenarios/nodes/test_short_stalls.py`, and `a_prepared_delete_ends_only_a_lapsed_lease_and_deletes_nothing` among the server's tests.

**Cost.** One more commit for each lapsed lease, and one more listing.
