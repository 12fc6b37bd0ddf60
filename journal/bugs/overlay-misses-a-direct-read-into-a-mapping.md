# Saves missed a direct read into a mapping, and the stores to a mapping that kept moving

**Found by** a tester of 0.8.

**How it showed.** A program read with `O_DIRECT` into a mapped file while a save froze the disk. It synced, and the file stayed all zeroes in the session. The moving mapping was known by reading.

**Cause.** A freeze makes later stores fault, but the read had pinned its pages before. And a list of mappings is read in pieces, so one that moved could be missing from both of two readings.

**Fix.** A file that may be mapped for stores during a cut stays in doubt, and the next cut reads it again. A list of mappings counts only if no `mremap` was called while it was read. [The design](../overlay-unmarked-calls.md) has the options.

**Test.** `test_a_direct_read_into_a_mapping_is_saved` and `test_a_mapping_that_keeps_moving_hides_no_store` in `scenarios/overlay/test_unmarked_calls.py`.

**Cost.** Each save and each look for changes hashes the files that are mapped for stores.
