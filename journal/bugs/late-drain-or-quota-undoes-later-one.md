# A late `drain` or `quota` undid later requests

**Found by** the independent check of recorded histories.

**How it showed.** A proxy delivered a second copy of a drain after an undo and a restart, and the host drained again. A second copy of `set-quota` put a limit of 116 back to 0 after 16 later changes.

**Cause.** Both remembered their requests in too short a memory: the host's own, and a list of 16 in the quota's row.

**Fix.** A quota's series is among the ledger's answers, which last a week, and is written in the commit that changes it.

A drain must first fetch a *turn* from its host, and quote it. The host carries out only a turn of its own run, and none after a later one. A late copy cannot fetch a new turn, and a caller that still retries after a restart is given none. Clients already quote the `last_refusal` of any error, so the turn travels as that.

**A first fix that made two new bugs.** It recorded in the ledger which run of the host a drain had first met. Then no host could be drained while the store was out, which `test_an_outage_of_the_store_undoes_no_proof` caught. The independent test of that fix also gave up a drain in an outage and sent an undo. Both waited for their commits, and the drain could come second.

**Test.** `test_a_late_drain_spares_a_restarted_host` and `test_a_late_quota_undoes_none_of_many_later_ones` in `scenarios/queueing/test_late_copies.py`, and `a_drain_that_was_overtaken_changes_nothing` in `crates/hosting/host/src/drains.rs`.

**Cost.** A drain takes two calls, and the first counts as `held` in the metrics. A caller that sends no `last_refusal` is not guarded across a restart. The call to the host changed, and with it the nodes' version. So did the format of what a host hands over.
