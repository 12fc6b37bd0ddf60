# Freeing the cache failed an `ADD`

**Found by** the independent test of builds.

**How it showed.** `build-cache --free` during an `ADD` of archives failed the build as `not_found`.

**Cause.** The bases that `ADD` makes on its way are listed as steps, but were not among those whose loss starts a build again.

**Fix.** They are now. A command that has failed no longer runs again because a step was freed.

**Test.** `test_freeing_the_cache_fails_no_add` in `scenarios/builds/test_troubles.py`.

**Cost.** None.
