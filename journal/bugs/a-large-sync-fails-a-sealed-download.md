# A sealed command's own large save failed its next download

**Found by** a tester of 0.8.

**How it showed.** On a sound store of 8 MB/s, a command synced 160 MiB and ran `wget`. The gate held the query for 20 s, and the command exited 1 with "bad address".

**Cause.** A sync call ran ahead however much was unsaved, and frames then waited for all of it while the program's timers ran.

**Fix.** In a lease with a network, a sync call runs ahead only of 6 MiB, which is two packs. A larger write that follows a small sync waits until that sync's save is committed. At first it waited only until the save had begun, and a tester showed that its packs then got ahead of the save's. The bound is in bytes, since a rate would have to be guessed from the past. The first build took the network from the lease's grant, which lacks the cluster's default. The shim's connection for frames now says so, and is made again after an upgrade. Overlays and killed calls needed [a second fix](a-large-sync-still-holds-an-overlays-frames.md).

**Test.** `with_a_network_no_sync_runs_ahead_of_a_long_upload`, `with_a_network_a_large_write_stays_out_of_an_earlier_syncs_save` and `test_a_large_sync_holds_no_frames_even_after_an_upgrade`.

**Cost.** With a network, a program that writes faster than its host uploads waits in `fsync`, as in an open session. That was not timed.
