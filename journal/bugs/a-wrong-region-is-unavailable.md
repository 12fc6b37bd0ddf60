# One of S3's answers to a wrong region was `unavailable`

**Found by** an earlier review. It was among the known issues of 0.8.

**How it showed.** `init` tried until its timeout, and did not name the region.

**Cause.** `IllegalLocationConstraintException` was not among the codes that mean so.

**Fix.** It is now.

**Test.** `test_a_wrong_region_is_invalid`.

**Cost.** None.
