# A good copy of a damaged file was confirmed, and stored nowhere

**Found by** the independent test of operators' tools.

**How it showed.** A pack was lost, and `check` named the file. The user wrote the whole file again on a host that still had the old bytes in its cache. `fsync` and `pause` succeeded, and a resume on another host got `EIO`. A lease whose own pack was lost also lost a copy under a new name.

**Cause.** Two shortcuts save new data as a reference to old chunks: [pointing into the replaced file](../saving-rewrites.md), and using a recent chunk of the same hash again. Both took the host's memory for proof that the store has the chunk.

**Fix.** Both first read the chunks from the store, past every cache, and check their hashes. On any failure the data is uploaded. A chunk that is still on its way to the store needs no read.

**What was rejected.** Asking only whether the pack exists would miss a damaged one. Dropping the shortcuts would store every rewrite and copy in full.

**Test.** `scenarios/stores/test_mended_files.py`.

**Cost.** A save of rewritten files, and one of copied files, takes a round of reads, where it had none. [At first they counted as repairs of the cache.](copies-count-as-cache-repairs.md) Stored bytes are as before.
