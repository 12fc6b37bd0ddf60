# `get` of a log that was only appended to was `invalid`

**Found by** a review of the fixes to `get`.

**How it showed.** On a busy machine, 0.3 to 0.7% of reads of a growing log said that it had changed, with 9e01e68 too.

**Cause.** A mount's `fstat` can count an append that has not returned, while `read` stops at the kernel's older size. That looked like a truncation, and all four attempts fell within one stall of the writer.

**Fix.** After a short read, a seek to the end waits for the file's lock, and so for the append. Believing the short read would have brought back [a file that is cut off](get-gives-cut-off-file.md).

**Test.** `test_a_log_can_be_read_in_the_middle_of_an_append` in `scenarios/transfers/test_get_versions.py`. The race is not forced: without the fix 15 of its 2,000 reads failed, on a busy machine.

**Cost.** None.
