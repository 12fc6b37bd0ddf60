# Saving a copy counts as a repair of the cache (open)

**Found by** the independent test of [the fix that reads reused chunks back](save-points-into-lost-pack.md).

**How it showed.** After a file of 128 MiB was written twice, a host's `cache_repairs_total` was 135. With 200 ms of latency the copy took 3.4 s to save, where new data took 1.2 s and 0.6.0's copy 0.8 s.

**Cause.** A host's cache takes every read past it for a repair, and drops its block first. By reading, the cached neighbours of a lost chunk go with it. The uploader also reads back one batch after another.

**Fix.** None was tried. The cache needs a way to read the store that leaves it alone. The reads stay meanwhile, since without them a confirmed save can be lost.

**Test.** `test_a_copy_counts_as_no_repair` in `scenarios/stores/test_mended_files.py` is expected to fail.
