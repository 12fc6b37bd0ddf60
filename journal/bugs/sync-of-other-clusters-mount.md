# `sync`, `pause` and `enter` took another cluster's lease for their own

**Found by** a later independent test of operators' tools.

**How it showed.** With `--url` naming one cluster, `pause PATH` of another cluster's mount paused an unrelated lease, and saved nothing. `enter LEASE` of a paused lease ran its command in another cluster's mount.

**Cause.** Every cluster counts its leases from 1. Only local clusters were told apart, by the names of their directories.

**Fix.** A host writes its name, its address and its `--servers` beside its mounts. If the command shares a server's address with it, nothing more is needed. Otherwise it asks its own cluster whether that host is one of its own, and the answer for a stranger is `not_found`. The note outlives the mount, so the path of a dead mount is covered too, and a bind is traced to its mount by the device.

**What was rejected.** An id of the cluster would be the same in a copy of its bucket, whose leases collide most often.

**A second fix, in 0.6.** `enter LEASE` still went ahead in three cases that it could not check: no cluster was named; the named one was silent, and the host trusted the token; or the note was out of sight. All three are now refused, with the hint to give the path. The note no longer has the token keys. `test_an_id_with_no_cluster_reaches_no_other_clusters_mount` in `scenarios/confinement/test_entering_by_id.py` is the test.

**The option that lost.** A random part in each lease id would need no refusal and no note. It has to be drawn for each lease, because a copy of a bucket shares its sessions with the original. But servers compute a lease's id from its session and epoch, in rows that are stored, so it would change the stored format and every path that ends or renews a lease. The refusal deletes code, and costs little: `resume` prints the path, and the Python client passes it. It was not built.

**Test.** `test_a_path_is_never_taken_for_another_clusters_lease` and `test_only_the_named_clusters_mount_is_saved_or_entered` in `scenarios/nodes/test_mistaken_identities.py`.

**Cost.** One more call if the command and the host know the servers by different addresses.
