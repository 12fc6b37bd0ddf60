# `sed -i f; mv f /tmp` deleted the file with exit 0

**Found by** a tester of 0.8.

**How it showed.** The old name was removed, the new one stayed behind, and only the new one was listed.

**Cause.** A move was known only by its inode, and `sed -i` makes a new one.

**Fix.** A removed file conflicts if a new file of its last name stays behind. Where even the name changed, `lost` lists the file unless git can bring it back. [The design](../merges-that-cannot-tell.md) says why no rule can refuse that too.

**Test.** `test_a_replaced_file_that_is_moved_into_a_zone_is_a_conflict`, and the first three of `crates/files/merge/tests/merges/stores.rs`.

**Cost.** A side that removes `notes` and writes another `/tmp/notes` has a conflict.
