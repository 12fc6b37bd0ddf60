# A host deleted the operator's own directories in `CACHE-DIR/images`

**Found by** the second independent test of operators' tools.

**How it showed.** With `--cache-dir /data` and OCI layouts in `/data/images`, the first `exec --image` deleted `python-3.12` and all but four others.

**Cause.** Eviction took every entry for a copy of its own, and any name with a dot for a leftover.

**Fix.** It touches only names made of a boot's id and a hash, as the cache of blocks already did with its own.

**Cost.** None.

**Test.** `test_a_host_spares_what_is_not_its_own_among_its_images` in `scenarios`.
