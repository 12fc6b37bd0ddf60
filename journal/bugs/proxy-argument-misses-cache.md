# A proxy argument missed the cache

**Found by** the independent test of outside reports.

**How it showed.** Builds that differed only in `https_proxy` shared no `RUN`.

**Cause.** It was among the step's variables, which are in its key.

**Fix.** It is added when the command starts.

**Test.** `test_a_proxy_is_set_in_both_cases_and_misses_no_cache` in `scenarios/builds/test_like_buildkit.py`.

**Cost.** None.
