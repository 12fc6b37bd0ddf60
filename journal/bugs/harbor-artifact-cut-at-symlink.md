# A Harbor download stopped at an absolute symlink

**Found by** the independent test of clients.

**How it showed.** Of an artifact with a virtual environment, the verifier got 28 of 40 files, and the reward was 0.

**Cause.** Directories were packed by `tar` in the container and unpacked by Harbor's helper, which gives up at such a link. Harbor takes a failed download for a missing artifact.

**Fix.** A download saves the workspace and exports that position into a staging directory, whose entries then move into place. Any failure after the directory has been found leaves the trial with no score.

A symlink is kept only if it is relative and goes up only at its start, by no more than its depth. Checking where each link resolves is not enough, since a later download can change a link on its way. Keeping every link, as `docker cp` does, would let Harbor write through one on the trainer's machine, and Harbor gives a verifier no such link anyway.

An artifact with `exclude` still goes through Harbor's `tar`, as it does under Docker.

**Cost.** Each download waits for a save. This was not measured.

**Test.** `test_an_artifact_is_whole_after_an_absolute_link` and `test_a_download_has_nothing_that_leads_out_or_blocks` in `scenarios/adapters/test_harbor_transfers.py`.
