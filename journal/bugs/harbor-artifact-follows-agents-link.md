# Harbor read a file artifact through the agent's link

**Found by** a later independent test of clients.

**How it showed.** An unprivileged agent made its artifact a symlink to a file that only root may read, and the verifier got that file.

**Cause.** `download_file` used `get`, which follows links with the host's rights. `docker cp` copies the link itself.

**Fix.** It saves the workspace, and reads the name at that position only if it is a regular file. Looking first and then calling `get` would have left a race with the agent's background processes. Links in the parent directories are followed, as under Docker.

**Cost.** Each download waits for a save, and lists the file's directory.

**Test.** `test_an_artifact_is_not_read_through_the_agents_link` in `scenarios/adapters/test_harbor_transfers.py`.
