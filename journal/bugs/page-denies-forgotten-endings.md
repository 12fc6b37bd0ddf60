# The status page denied endings that a server had forgotten

**Found by** the independent test of the status page, in a real browser.

**How it showed.** After a server was frozen or restarted its endings were gone, and the page said "None."

**Cause.** Each server keeps its own in memory, and the overview left out silently what it could not get.

**Fix.** The overview has `endings_since`, the time after which none is forgotten. Each server gives the later of the last change of members and, once its list is full, its oldest entry. There is no such time while a member is silent or an answering server is no member. The page says which endings may be missing. Storing the list was rejected: `show LEASE` reads each ending from the ledger already, and an index by time would add a row to each.

**Test.** `test_the_page_denies_no_ending_after_a_restart` and `test_the_endings_are_not_called_whole_without_a_peers`, in `scenarios/nodes/test_page_in_trouble.py`. No test fills the list.

**Cost.** The reply to `server/endings` changed. The time errs on the safe side: a server that only joins moves it too.
