# Stopping a renamed cluster ended the mounts of the one in its place

**Found by** the third independent test of operators' tools, as a way round [the fix for copies](purging-a-copied-cluster-empties-live-mounts.md).

**How it showed.** A stopped cluster's directory was put aside with `mv`, and a new cluster was started under the old name. `cluster down` on the old one aborted the new one's mounts, and their unsaved writes were lost.

**Cause.** That fix took a moved directory for the same cluster, with all that its layout named. But the layout's path for mounts had become another cluster's.

**Fix.** A moved directory keeps nothing outside itself. If none of its nodes runs it is treated as a copy, and mounts that were inside it are looked for where it now is. Always taking the host's lock, which the finder suggested, would have left the moved cluster unable to start or stop beside its successor.

**Test.** `scenarios/nodes/test_moved_clusters.py`, with a new cluster and with a backup as the successor, and the mounts in both of their places.

**Cost.** A stopped cluster that is moved gets a new address at its next `cluster up`.
