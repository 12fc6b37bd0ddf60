# `COPY` gave directories the build's time

**Found by** the independent test of builds against Docker.

**How it showed.** Every directory that had anything in it lost its source's time.

**Cause.** Each new name dates its directory.

**Fix.** The times are set again after the walk.

**What is left.** Busybox's tar does not restore the time of a directory that it fills, so an `ADD` in such an image still loses it. `scenarios/builds/test_open_bugs.py` shows that.

**Test.** `test_a_form_gives_buildkits_files` in `scenarios/builds/test_like_buildkit.py`.

**Cost.** None.
