# Trimming variables held all of a server's work threads

**Found by** the independent test of stress and bad input.

**How it showed.** Two dry runs trimmed 4 KiB 70,000 times. 40 s after they were stopped, other teams' reads still had no answer.

**Cause.** A trim tried its pattern at every cut, nothing counted trims, and planning never yields.

**Fix.** A trim is one search. A Dockerfile has one budget for all that it copies, compares and compiles, and a build yields between steps.

**Test.** `test_too_much_is_refused_with_its_line` in `scenarios/builds/test_bounds.py`. `crates/control/build/tests/fuzz.rs` plans random Dockerfiles.

**Cost.** None.
