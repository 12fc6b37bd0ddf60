# The test of a store past the quota raced with write-back

**Found by** CI, in one of four full runs.

**How it showed.** `no_save_succeeds_without_a_store_that_was_over_quota` got `EIO` from a store to its mapping.

**Cause.** The test stored four times the quota at once, and required that to succeed. If the kernel wrote back a page past the overdraft meanwhile, the host rightly refused the rest.

**Fix.** The store that must succeed ends with the first page past the overdraft. The whole file is stored to after that, which may be refused. The assertions are the same.

**Cost.** None. The product did not change.
