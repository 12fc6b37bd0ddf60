# The status page put text out of view

**Found by** the independent test of the status page, in a real browser.

**How it showed.** The notice of an outage scrolled away, the graph cut off ids and labels, and a long name pushed other columns out.

**Cause.** The layout assumed short texts and a short page. The graph had fixed widths.

**Fix.** The header stays in view. The graph measures its texts and wraps labels. A cell with a long word may break it.

**What failed.** The first graph only grew to fit its longest label. The test passed, but a screenshot showed a label of 300 characters running off the page, so such a label is now split.

**Test.** `test_the_pages_notice_of_an_outage_is_in_view`, `test_the_pages_graph_cuts_off_no_text` and `test_long_names_wrap_on_the_page`, in `scenarios/nodes/test_page_in_trouble.py`.
