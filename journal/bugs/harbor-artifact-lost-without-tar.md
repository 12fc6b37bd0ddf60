# Harbor lost the artifacts of an image with no `tar`

**Found by** a later independent test of clients.

**How it showed.** A right solution had the valid reward 0.

**Cause.** Downloads ran `tar` in the container, and Harbor swallowed the failure.

**Fix.** That of [harbor-artifact-cut-at-symlink](harbor-artifact-cut-at-symlink.md).

**Cost.** None.

**Test.** `test_an_artifact_needs_no_tar` in `scenarios/adapters/test_harbor_transfers.py`.
