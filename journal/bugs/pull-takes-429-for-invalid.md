# A registry's rate limit was taken as final

**Found by** the independent test of our own reports.

**How it showed.** A 429 whose body had any code but `TOOMANYREQUESTS` failed the pull as `invalid`.

**Cause.** The library gave us the body's code and dropped the status.

**Fix.** We [make the requests ourselves](pull-token-kills-servers.md), and the status alone decides. The body is only quoted.

**Cost.** None.

**Test.** `test_a_rate_limit_is_known_by_its_status` in `python/tests/test_pull.py`.
