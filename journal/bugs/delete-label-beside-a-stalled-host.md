# `delete --label` deleted some sessions beside a stalled host's

**Found by** the independent test of [the fix for short stalls](short-stall-ends-a-lease.md).

**How it showed.** One of four labelled sessions was mounted on a host that stalled for 7.7 s. The command deleted the other three, and then failed on that one.

**Cause.** The client goes by `live`, which turns false 7 s after a heartbeat. The delete itself gives the host longer, and the host woke. Python's `delete_labelled` and a `delete` of several ids made the same mistake.

**Fix.** Sessions that have a holder are deleted first, and the rest only once those have gone.

**What was rejected.** A `live` that waits for the verdict would not do, since a host that was found dead gets its lease back if it wakes before a call ends it. A `sync` of each doubtful lease would settle them all before any deletion. But by reading it is `unavailable` for an expired lease of a cut-off host, whose session a delete must take.

**What is left.** If several leases show as lapsed and the host of one wakes, the others' sessions can be deleted. That needs a call which ends a lease just if a delete would, and deletes nothing. `test_a_delete_by_label_spares_a_dead_hosts_session_beside_a_host_that_wakes` is the expected failure.

**Test.** `test_a_delete_by_label_deletes_none_beside_a_host_that_wakes` in `scenarios/nodes/test_short_stalls.py`.

**Cost.** One more listing, if a lease shows as lapsed. Such sessions come first in the answer.
