# A score overtakes the news of an outage

**Found by** the second independent test of the clients.

**How it showed.** A host was frozen under a background test with a `timeout` of its own. The scorer read the result just after the thaw, and 1 of 12 right solutions got 0.

**Cause.** The probe that would have heard of the outage was still in its back-off.

**Fix.** No adapter returns a command's result while its news of the host is over 2 s old. It asks first. The age counts from when the probe was sent, since a frozen store holds back an answer that the host gave long before.

**Test.** `test_no_score_overtakes_the_news_of_an_outage` in `scenarios/adapters/test_inspect_as_under_docker.py`.
