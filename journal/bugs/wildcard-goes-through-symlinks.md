# A wildcard of `COPY` went through symlinks

**Found by** the independent test of builds against Docker.

**How it showed.** With `previous -> 1.0` beside `2.0`, `/opt/*/tool` gave the old tool.

**Cause.** Every match was resolved.

**Fix.** From the first wildcard to the last name, only real directories are entered.

**Test.** `test_a_form_gives_buildkits_files` in `scenarios/builds/test_like_buildkit.py`.

**Cost.** None.
