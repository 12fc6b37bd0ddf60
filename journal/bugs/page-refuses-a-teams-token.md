# The status page refused a team's token

**Found by** the independent test of the status page, in a real browser.

**How it showed.** A team's read-only token was called bad, and forgotten.

**Cause.** The page asked for `/metrics`, which no team may read, in one `Promise.all` with the rest. Any part's failure was the whole page's.

**Fix.** Each part has its own loop and shows its own failure. Only `cluster/status` and `cluster/overview` judge the token and the server. Opening `/metrics` to teams was rejected, since it counts other teams' calls.

**Test.** `test_the_page_shows_a_team_its_own_view` and `test_a_team_sees_only_its_own_sessions_over_https`, in `scenarios/nodes/test_page_in_trouble.py`. The browser there does not check the certificate.
