# Purging a copy of a local cluster deleted files in the original's mounts

**Found by** the independent test of operators' tools.

**How it showed.** A cluster's directory was copied as a backup. `cluster down --purge` on the copy aborted the original's mounts, and deleted the files in those that it did not know. The deletions were saved.

**Cause.** The layout holds the absolute path of the mounts, and the purge removed that tree across mount points. A copy of a running cluster also has the records of its processes, so `down` would have stopped those.

**Fix.** The layout records its directory's path and inode. A directory with neither is a copy: it has no processes, and gets an address and a place for mounts of its own. The path alone would disown a cluster that was moved, and the inode alone may change when the machine restarts. No removal enters a tree that has a mount in it.

A layout of an older release has no such record. Its directory is inferred from the path of its mounts. Where those are under `/run`, mounts are cleared only under the lock that their host holds; an older copy that was taken while its cluster ran can then still stop the original's processes.

**Tests.** `test_a_copied_directory_is_another_cluster` and `test_a_purge_enters_no_mount` in `scenarios/stores/test_restores.py`.

**Cost.** None. Older releases ignore the new field.
