# Two stages with one name were refused

**Found by** the independent test of builds against Docker.

**How it showed.** `FROM base AS base` was `invalid`.

**Cause.** The parser checked for it.

**Fix.** A `FROM` takes the last earlier stage of that name, and `--target` and `--from` the last of all.

**Test.** `test_a_form_gives_buildkits_files` in `scenarios/builds/test_like_buildkit.py`.

**Cost.** None.
