# A late `drain` or `quota` undid later requests

**Found by** the independent check of recorded histories.

**How it showed.** A proxy delivered a second copy of a drain after an undo and a restart, and the host drained again. A second copy of `set-quota` put a limit of 116 back to 0 after 16 later changes.

**Cause.** Both remembered their requests in too short a memory: the host's own, and a list of 16 in the quota's row.

**Fix.** Both are among the ledger's answers, which last a week. A quota's is written in the commit that changes it. A drain acts on a host, so no commit can cover it. To record "done" first would lose a drain whose server dies next, and to record it afterwards would leave the gap. So the ledger records which run of the host the first copy met. That run carries out one copy, and every other run carries out none.

The run comes from the host, and not from its last heartbeat. Otherwise a drain just after a restart could be bound to the dead run, and do nothing.

**Test.** `test_a_late_drain_spares_a_restarted_host` and `test_a_late_quota_undoes_none_of_many_later_ones` in `scenarios/queueing/test_late_copies.py`.

**Cost.** A drain now takes a commit in the bases' shard, so it waits while that shard or the store is out. SIGTERM still empties a host. The call to the host changed, and with it the nodes' version.
