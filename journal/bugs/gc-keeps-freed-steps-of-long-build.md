# One `gc` does not free the steps of a long build

**Found by** the independent test of stress and bad input. It is open.

**How it shows.** After `build-cache --free`, `gc` left 20 MiB for an image of one byte and 43 steps.

**Cause.** Each step pins the one before, a round of `gc` moves pins one link along that chain, and there are 16 rounds.

**Not tried.** More rounds would only move the limit, at a cost that grows with its square. A round should sweep a chain from its newest base to its oldest.

**Test.** `test_one_gc_frees_the_steps_of_a_long_build` in `scenarios/builds/test_open_bugs.py` is an expected failure.
