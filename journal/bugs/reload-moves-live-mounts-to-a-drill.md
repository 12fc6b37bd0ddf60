# A reload moved live mounts to a copy of their cluster

**Found by** the independent test of operators' tools.

**How it showed.** A host's configuration got a drill's `store` and `servers`, and the host was reloaded. The copy had the same lease, so `fsync` succeeded into it, and the live cluster's next resume read the old bytes. With an unrelated cluster's settings the mount ended.

**Cause.** The new program greeted its new seeds together with the servers that the host knew, and took any one proof.

**Fix.** The running program hands on only the members of its cluster, as its last heartbeat gave them, and the trial greets only those. Its old seeds are left out too, since one may since have been started on a copy. New seeds vouch only for a host that has never joined a cluster, which has no mounts.

**Test.** `scenarios/nodes/test_reloads_onto_other_clusters.py`.

**Cost.** If every server has moved to a new address, a reload cannot also give the store a new one. One with new keys [was refused too](reload-refused-after-servers-moved.md), at first.
