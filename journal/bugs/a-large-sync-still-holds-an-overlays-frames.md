# A large sync still fails a sealed download on an overlay, or if it is killed

**Found by** the tester of [the first fix](a-large-sync-fails-a-sealed-download.md).

**How it showed.** With a healthy store of 4 MB/s, a command wrote 80 MiB, synced it and ran `wget`. That failed, and was scored with no outage. On FUSE it takes `timeout 1 sync`.

**Cause,** by reading. The only defence is that a large sync waits for its save. An overlay's call cannot be made to wait, and a killed one has stopped waiting. The gate then holds the frames for the whole save, and a slow save is no stall.

**Open.** No fix has been tried. The container could be frozen while its frames are held, though monotonic timeouts would run on. Or a command that fails after such a hold could have no score, which would let a program void its own.

**Test.** `test_a_large_sync_fails_no_later_request` is an expected failure.
