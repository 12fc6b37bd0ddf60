# `sync`, `pause` and `enter` took another cluster's lease for their own

**Found by** a later independent test of operators' tools.

**How it showed.** With `--url` naming one cluster, `pause PATH` of another cluster's mount paused an unrelated lease, and saved nothing. `enter LEASE` of a paused lease ran its command in another cluster's mount.

**Cause.** Every cluster counts its leases from 1. Only local clusters were told apart, by the names of their directories.

**Fix.** A host writes its name, its address and its `--servers` beside its mounts. If the command shares a server's address with it, nothing more is needed. Otherwise it asks its own cluster whether that host is one of its own, and the answer for a stranger is `not_found`. The note outlives the mount, so the path of a dead mount is covered too, and a bind is traced to its mount by the device.

**What was rejected.** An id of the cluster would be the same in a copy of its bucket, whose leases collide most often.

**What is left.** A host of an earlier release has no note, and in a container it may be out of sight. `enter LEASE` then asks the named cluster whether the lease is live there (`test_an_id_reaches_no_other_clusters_host_of_an_earlier_release`), which does not help if both are. An id with no cluster named cannot be checked at all: the command and the machine are the same whichever cluster its caller has in mind, and to refuse it would break the documented use. The same holds for two clusters with the same keys while the named one is silent. `test_an_id_with_no_cluster_reaches_no_other_clusters_mount` is an expected failure.

**Test.** `test_a_path_is_never_taken_for_another_clusters_lease` and `test_only_the_named_clusters_mount_is_saved_or_entered` in `scenarios/test_mistaken_identities.py`.

**Cost.** One more call if the command and the host know the servers by different addresses. [`enter` need not get an answer](enter-by-id-needs-servers.md).
