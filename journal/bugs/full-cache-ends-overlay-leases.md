# Overlay leases were fenced for lack of room that the cache held

**Found by** a tester of 0.8.

**How it showed.** With 888 MiB of cached blocks on a disk of 1 GiB, three leases that wrote 48 MiB each were fenced.

**Cause.** The cache gave way only when it stored a block or a session arrived.

**Fix.** The task that samples the room every 20 ms has the cache drop blocks once less than four margins are free. Evicting only at the margin was rejected, since a shortage counts from the first sample below it.

**Test.** `test_the_cache_gives_way_to_an_overlay` in `scenarios/overlay/test_neighbours.py`.

**Cost.** While a host has an overlay, the cache leaves a quarter of a disk of up to 4 GiB free, and 1 GiB or more of a larger one.
