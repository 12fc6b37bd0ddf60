# An artifact with `exclude` needed room in the quota

**Found by** reading Harbor, after [the fix for other artifacts](harbor-artifact-needs-room.md).

**How it showed.** A model of 10 MB under a quota of 16 MiB did not reach the verifier, and the trial was scored.

**Cause.** Harbor packs such an artifact into `/tmp`, which is in the workspace.

**Fix.** The same `tar` writes to its output, which the adapter keeps. Matching the patterns in Python lost: they mean what the image's `tar` says, and all that they exclude would be downloaded.

**Test.** `test_an_artifact_with_exclusions_needs_no_room` in `scenarios/adapters/test_harbor_transfers.py`.

**Cost.** None.
