# Waiting builds used up a server's memory

**Found by** the independent test of stress and bad input.

**How it showed.** Each held 14 MiB for an `ARG` of 240,000 words, and the server died at about the 200th.

**Cause.** Only the number of builds was bounded.

**Fix.** A Dockerfile has at most 16,384 words, and the requests of all builds at most 32 MiB.

**What is left.** A build has no reservation of its own. Its variables, one instruction's words and its filter each have a fixed bound, and 512 builds that fill all of those were not measured.

**Test.** `test_builds_are_admitted_by_their_size` and `test_too_much_is_refused_with_its_line` in `scenarios/builds/test_bounds.py`.

**Cost.** None.
