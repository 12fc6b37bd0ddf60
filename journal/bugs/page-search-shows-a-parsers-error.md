# The status page answered a search with a parser's error

**Found by** the independent test of the status page, in a real browser.

**How it showed.** A lease's id, as the list of endings shows it, got the API's complaint about the request.

**Cause.** Any text without `=` was sent as a session's id, and the error was shown as it came.

**Fix.** The page says that no session has this id, and what the search takes.

**Test.** `test_the_pages_search_says_what_it_takes`, in `scenarios/nodes/test_page_in_trouble.py`.
