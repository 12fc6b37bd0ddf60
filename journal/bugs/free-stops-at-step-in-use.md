# `build-cache --free` stopped at a step that was in use

**Found by** an independent test of the fixes to builds.

**How it showed.** During a `RUN` it freed some steps, and failed.

**Cause.** The `RUN`'s session holds its parent step, and one refusal ended the series of deletions.

**Fix.** A step that is `held` is kept, with a line on standard error, and the others are freed.

**Test.** `test_freeing_the_cache_keeps_only_the_step_that_a_run_is_using` in `scenarios/builds/test_troubles.py`.

**Cost.** None.
