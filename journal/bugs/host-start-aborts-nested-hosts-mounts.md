# A host's start ended the mounts of a host below its directory

**Found by** the independent test of operators' tools.

**How it showed.** One host had its `--mount-dir` inside another's. When the outer one started or reloaded, the inner one's live mounts were aborted, and their unsynced writes were lost.

**Cause.** `clear_mounts` took every workspace below its directory, at any depth, for one that its predecessor had left. The lock that keeps two hosts apart covers only the directory itself.

**Fix.** It clears a mount only if the mount's place belongs to this very directory, by the function that `enter` uses to find a mount's host.

**Test.** `scenarios/nodes/test_nested_mount_directories.py`.

**Cost.** None.
