# A test lost its cached page

**Found by** CI, once, and then in 4 of 60 runs on a quiet machine: the last read of `written_files_stay_cached_while_no_write_fails` got `EIO`. On a busy machine it passed 740 times in 740.

**Cause, inferred.** The test fences the workspace and reads a page, to show that the host has not dropped it. These machines run DAMON, which every 5 s pages out whatever lies in physical memory that has long been idle, a new page too. That fits both rates: a run lasts 0.17 s, and a busy machine has no idle memory. We did not catch it in the act. Our first guess was that the kernel numbers requests out of order, which would pass for a killed write.

**Fix.** A program locks the page in memory. The host's drop takes a locked page too, so the test is as strict: it still fails if a `FORGET` is taken for a gap. If it fails again, suspect the product.

**Cost.** None. The product did not change.
