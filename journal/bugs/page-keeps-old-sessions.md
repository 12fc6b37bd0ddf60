# The status page's list of sessions stood still

**Found by** the independent test of the status page, in a real browser.

**How it showed.** A paused session stayed on its host, and a search during an outage kept its error for good.

**Cause.** The list was fetched only at a search.

**Fix.** The last search is repeated like every other part. A late answer to an earlier search is dropped.

**Test.** `test_the_pages_list_of_sessions_follows` and `test_a_search_outlasts_an_outage`, in `scenarios/nodes/test_page_in_trouble.py`.

**Cost.** A page that is in view makes one `list` of 50 sessions each 2 s, which reads the store.
