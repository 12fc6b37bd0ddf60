# `delete --label` deleted some sessions beside a stalled host's

**Found by** the independent test of [the fix for short stalls](short-stall-ends-a-lease.md). It is open, and no fix has been tried.

**How it showed.** One of four labelled sessions was mounted on a host that stalled for 7.7 s. The command deleted the other three, and then failed on that one.

**Cause.** The client goes by `live`, which turns false 7 s after a heartbeat. The delete itself gives the host longer, and the host woke.

**What might work.** Deleting the sessions that have a holder first would do for one host. With several, only one commit across shards could.

**Test.** The expected failure `test_a_delete_by_label_deletes_none_beside_a_host_that_wakes` in `scenarios/nodes/test_short_stalls.py`.
