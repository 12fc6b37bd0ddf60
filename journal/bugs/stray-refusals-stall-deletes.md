# Stray refusals of deletes stopped a shard

**Found by** a review of [the fix that caused it](deletes-starve-commits.md).

**How it showed.** With one delete in ten refused at any rate, deletes fell to 7.5 a second. The log's cleaning fell behind, and after four minutes the shard refused commits.

**Cause.** The gap between deletes narrowed only with time, as that of uploads does, so any steady share of refusals widened it. I had replaced the test that showed this, taking it to be wrong.

**Fix.** Each success narrows the gap too, and it passes 10 ms only while the store refuses other requests. With every other delete refused, 300 packs go in 28 s. In the case of the earlier bug, the slowest save took 3.2 s.

**What failed.** One bound of 100 ms for both cases served neither: that test took 150 s, and saves took up to 9.7 s.

**Test.** `test_a_store_that_limits_requests_lets_a_large_collection_end` in `scenarios/stores/test_damaged_deletes.py` has its first trigger back.

**Cost.** None.
