# A moved cluster with a link at its old place would not start

**Found by** a review of [the fix that caused it](copy-of-cluster-joins-it-on-the-bucket.md).

**How it showed.** After `mv live big; ln -s big live`, `cluster up` said that the cluster in `live` also keeps its data in the store.

**Cause.** It found its own layout through the link, and took that for its original.

**Fix.** A directory that its recorded place leads to is no copy, and keeps its address.

**Test.** `test_a_cluster_starts_through_a_link_at_its_old_place` in `scenarios/nodes/test_moved_clusters.py`.

**Cost.** None.
