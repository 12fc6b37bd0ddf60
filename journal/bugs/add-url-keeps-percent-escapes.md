# `ADD` of a URL kept its escapes in the name

**Found by** the independent test of builds against Docker.

**How it showed.** `lib-2.1%2Bcpu.whl` was stored under that name.

**Cause.** The name was cut from the URL as it was written.

**Fix.** The path is decoded, and its last name that is not empty counts. With none it is `__unnamed__`.

**Test.** `test_a_form_gives_buildkits_files` in `scenarios/builds/test_like_buildkit.py`.

**Cost.** None.
