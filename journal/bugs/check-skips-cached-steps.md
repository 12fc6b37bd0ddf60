# `check` did not read the steps that builds had cached

**Found by** the independent test of operators' tools.

**How it showed.** A pack was lost that only a cached step needed. `check` said intact, while `cat` in the step's base failed.

**Cause.** It took its bases from the listing, which leaves steps out.

**Fix.** It walks the build cache too, and names `build-cache --free` beside a damaged step.

**Test.** `test_check_reads_the_steps_that_builds_have_cached` in `scenarios/stores/test_check_lists.py`.

**Cost.** A check reads the cache's bytes too, and counts each step as a base.
