# A save shows no progress while its packs wait in buffers (no fix is possible)

**How it shows.** A proxy takes 3 MiB at once, and passes it on at 200 KB/s. A `sync` with `--timeout 3` ends `unavailable`, although the save later succeeds.

**Why no fix is possible.** Take two runs. In one the proxy is draining, and in the other it has read the request and hangs. In both, every byte has been acknowledged and none comes back, so the host has seen the same up to the timeout and must act the same. It has to give up in the second, since that is what a timeout promises. A probe beside the upload does not tell them apart either: [a store can stall only large uploads](stalled-uploads-time-out.md).

**What holds.** The save goes on, and a repeated call, or one with a longer timeout, gets it.

**Test.** `test_a_sync_gives_up_on_a_silent_upload_whose_save_goes_on` in `scenarios/outcomes/test_slow_stores.py` asserts both.
