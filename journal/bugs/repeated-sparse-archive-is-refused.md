# A repeated import of the same sparse file is refused over HTTP

**Found by** the independent test of the core.

**How it shows.** `tar cS` of a preallocated file is imported. Reading the file changes the holes that its file system reports, and the same command with the same key is then `key_reused`.

**Cause.** `FilesDigest` hashes a member's map of holes. Only a directory's digest was made independent of them.

**Fix.** An archive's digest now has two halves. The first is that of the old digest. The second hashes fixed blocks without their zeros, as a directory's does, and takes a GNU sparse member for a regular one. A repeat matches if either half does, so no row or message changes and earlier keys keep working. The blocks have 4 KiB here, since a caller chooses the holes and one byte can cost a whole block's hashing.

**What is left.** A key that 0.6 stored has only the first half, and so still needs the same holes.

**Tests.** `scenarios/transfers/test_sparse_repeats.py`, and `an_archives_digest_starts_as_in_0_6` for the old half.

**Cost.** An archive's data is hashed twice. Making other files pass for given ones takes 2^127 tries, and no longer 2^256.
