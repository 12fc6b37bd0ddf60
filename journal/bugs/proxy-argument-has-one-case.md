# A proxy argument was set in only one case

**Found by** the independent test of builds against Docker.

**How it showed.** With `HTTP_PROXY`, programs that read `http_proxy` went round the proxy.

**Cause.** The argument was passed as it was given.

**Fix.** Each of the five is set in both cases.

**Test.** `test_a_proxy_is_set_in_both_cases_and_misses_no_cache` in `scenarios/builds/test_like_buildkit.py`.

**Cost.** None.
