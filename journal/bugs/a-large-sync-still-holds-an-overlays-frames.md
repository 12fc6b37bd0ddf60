# A large sync still fails a sealed download on an overlay, or if it is killed

**Found by** the tester of [the first fix](a-large-sync-fails-a-sealed-download.md).

**How it showed.** With a healthy store of 4 MB/s, a command wrote 80 MiB, synced it and ran `wget`. That failed, and was scored with no outage. On FUSE it takes `timeout 1 sync`.

**Cause,** by reading. The only defence is that a large sync waits for its save. An overlay's call cannot be made to wait, and a killed one has stopped waiting. The gate then holds the frames for the whole save, and a slow save is no stall.

**Fix.** A killed call has returned to nobody, so it no longer shuts the gate where it could not have run ahead. The kernel drops such a request anyway if the host has not yet read it. A call that fails still counts.

On an overlay the wait cannot be moved into the call. So a command that fails there after its frames have waited for a second or more is `interrupted`. [The options](../large-saves-on-an-overlay.md) are apart.

**Left.** A program on an overlay with a network can void its own score in that way. One that hides its failed request and exits with 0 is still scored.

**Tests.** `test_a_large_sync_fails_no_later_request`, `test_a_large_sync_takes_no_score_from_a_command_that_sends_nothing` and `with_a_network_a_large_sync_that_is_killed_holds_nothing`.

**Cost.** None was measured. A failed command's outcome waits for frames that are held, whose save it needed anyway.
