# Saving a copy counted as a repair of the cache

**Found by** the independent test of [the fix that reads reused chunks back](save-points-into-lost-pack.md).

**How it showed.** After a file of 128 MiB was written twice, a host's `cache_repairs_total` was 135, and the copy saved more slowly than new data. If the first file's pack was lost, the copy also cost the host its last good bytes of that file's neighbours.

**Cause.** A host's cache took every read past it for a repair, and dropped its block first. The uploader also read back one batch of 12 MiB after another.

**Fix.** `Packs::read_back` asks the store for just the range, and leaves the cache alone. A chunk that fails is uploaded with no second read. The uploader reads back six batches at once, and then stores what is new in their order.

**What was rejected.** Storing the batches at once too would mix their chunks in the packs. A pipeline would leave reads unpolled while an upload waits, and they would hold their share of the link.

**Tests.** The last two in `scenarios/stores/test_mended_files.py`, and `crates/hosting/workspace/tests/behaviour/copies.rs`.

**Cost.** With 200 ms of latency, three such copies took 1.6, 1.6 and 1.7 s to save, against 3.3 s each before. New data took 0.9 to 1.3 s, and 0.6.0's copy, which read nothing, 0.8 s. These were debug builds at a load of about 90 on 32 cores.
