# A late `drain` or `quota` undid later requests

**Found by** the independent check of recorded histories.

**How it showed.** A proxy delivered a second copy of a drain after an undo and a restart, and the host drained again. A second copy of `set-quota` put a limit of 116 back to 0 after 16 later changes.

**Cause.** Both remembered their requests in too short a memory: the host's own, and a list of 16 in the quota's row.

**Fix.** Both are among the ledger's answers, which last a week. A quota's is written in the commit that changes it. A drain acts on a host, so no commit can cover it. To record "done" first would lose a drain whose server dies next, and to record it afterwards would leave the gap. So the host gives each request a turn, which has its run and a rising number, and the ledger records the first copy's. The host carries out a turn only if it is of this run, and no later one has been.

**A fix that made a new bug.** At first the ledger recorded only the run. The independent test of that fix gave up a drain during an outage of the store, and sent an undo. Both waited for their commits, and the drain could come second. The numbers end that, and replace the host's list of 1,024 requests.

**Test.** `test_a_late_drain_spares_a_restarted_host` and `test_a_late_quota_undoes_none_of_many_later_ones` in `scenarios/queueing/test_late_copies.py`, and `a_drain_that_was_overtaken_changes_nothing` in `crates/hosting/host/tests/host/leases.rs`.

**Cost.** A drain now takes a commit in the bases' shard, so it waits while that shard or the store is out. SIGTERM still empties a host. The call to the host changed, and with it the nodes' version.
