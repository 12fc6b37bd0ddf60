# A repeated import of the same sparse file is refused over HTTP

**Open.** No fix has been tried.

**Found by** the independent test of the core.

**How it shows.** `tar cS` of a preallocated file is imported. Reading the file changes the holes that its file system reports, and the same command with the same key is then `key_reused`.

**Cause.** `FilesDigest` hashes a member's map of holes. Only a directory's digest was made independent of them.

**Lead.** Hash the blocks as `digest/blocks.rs` does, beside today's digest, and store half of each. A repeat matches if either half does, so earlier keys keep working. A client compares an image archive's digest too, and would need the same rule.

**Test.** `scenarios/transfers/test_sparse_repeats.py` is expected to fail.
