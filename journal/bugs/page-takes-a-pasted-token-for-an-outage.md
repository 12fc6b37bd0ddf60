# The status page took a badly pasted token for an outage

**Found by** the independent test of the status page, in a real browser.

**How it showed.** With a curly quote or a zero-width space in the token, the page said that the server does not answer.

**Cause.** `fetch` throws the same `TypeError` for such a header as for a lost connection.

**Fix.** The page refuses a token that is not printable ASCII, says why, and asks again.

**Test.** `test_the_page_takes_no_badly_pasted_token_for_an_outage`, in `scenarios/nodes/test_page_in_trouble.py`.
