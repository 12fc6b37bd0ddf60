# A save of many names held a sealed container's network

**Found by** a tester of 0.9.

**How it showed.** On FUSE with a store of 4 MB/s, a program made 200,000 empty files. Its `sync` returned at once, and its next request timed out and was scored.

**Cause.** [The bound](a-large-sync-fails-a-sealed-download.md) on what a sync call may run ahead of counted only files' data.

**Fix.** The call also waits if more metadata is unsaved than starts a save by itself, which is about 15,000 files. So do changes that would swell an earlier sync's save that far.

**Tests.** `with_a_network_no_sync_runs_ahead_of_many_names` and `with_a_network_many_names_after_a_sync_wait_only_for_its_save`.
