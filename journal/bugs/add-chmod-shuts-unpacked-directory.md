# `ADD --chmod` shut an archive's directory

**Found by** the independent test of builds against Docker.

**How it showed.** `--chmod=644` gave that mode to the destination.

**Cause.** The flag was cleared for the archive's members, and not for the directories above them.

**Fix.** It is cleared for those too.

**Test.** `test_a_form_gives_buildkits_files` in `scenarios/builds/test_like_buildkit.py`.

**Cost.** None.
