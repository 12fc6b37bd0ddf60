# Harbor lost an artifact that took over half of the quota

**Found by** a later independent test of clients.

**How it showed.** The reward was 0.

**Cause.** The archive was written inside the workspace.

**Fix.** That of [harbor-artifact-cut-at-symlink](harbor-artifact-cut-at-symlink.md).

**Cost.** None.

**Test.** `test_an_artifact_needs_no_room_in_the_workspace` in `scenarios/adapters/test_harbor_transfers.py`.
