# `cluster up` said that a cluster of an older release was ready

**Found by** the independent test of operators' tools.

**How it showed.** With a local cluster of 0.6 running, the new program's `cluster up` exited 0 and left all four nodes on 0.6.
Later commands, such as `delete --label`, then failed.

**Cause.** The release of the running nodes was checked only for the sake of a node that had to be started. With none to start,
nothing was checked.

**Fix.** `up` refuses if any server or host runs another release, and says to run `cluster down` first. It does not upgrade by
itself, since that would end the leases of programs that are still running.

**Tests.** `scenarios/nodes/test_old_local_clusters.py`.
