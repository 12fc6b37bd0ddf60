# Harbor lost an artifact in which a server was running

**Found by** a later independent test of clients.

**How it showed.** With a socket and a growing log in the artifact, a right solution had the valid reward 0.

**Cause.** `tar` exits with 1 for the log, which Harbor forgives only if it has printed nothing else.

**Fix.** That of [harbor-artifact-cut-at-symlink](harbor-artifact-cut-at-symlink.md): a saved position does not change.

**Cost.** None.

**Test.** `test_an_artifact_survives_a_running_server` in `scenarios/adapters/test_harbor_transfers.py`.
