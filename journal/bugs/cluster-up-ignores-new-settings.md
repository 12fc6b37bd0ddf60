# `cluster up` took settings that no running node got

**Found by** the independent test of operators' tools.

**How it showed.** A cluster ran with a retention of 5 s. `cluster up --server-arg=--retention=30d` exited 0 in silence, and a session that was saved after that was deleted within 9 s.

**Cause.** `up` recorded the new flags, and started only the nodes that were not running.

**Fix.** It refuses, and changes nothing, if a running node that would stay has other flags. Restarting those nodes was rejected. It would end a host's leases, and a mistyped flag would leave the cluster down.

**What is left.** New `AWS_*` variables still reach a node only at its next start.

**Test.** `test_cluster_up_takes_no_setting_that_running_nodes_lack` in `scenarios/nodes/test_remembered_settings.py`.

**Cost.** A change of flags needs `cluster down` first, even if it is meant only for nodes that are being added.
