# A command's `sync` is `timed_out` while another host is frozen

**Found by** a review of commands' clocks.

**How it showed.** On Linux 6.1 with runc, a command on a healthy host ran `sync` with a limit of 10 s, while another host of the same machine was frozen with one idle mount. It was `timed_out`, with no time excused.

**Cause.** By reading, `sync` [waits for every mount of the machine](machine-wide-sync-waits-for-frozen-host.md), and a command's clock asks only its own host about its own mount.

**What is left.** It is open, and no fix was tried. Nobody ran it under gVisor, or with another lease of the same host in an outage of the store.

**Test.** `test_a_sync_that_waits_for_another_host_is_not_timed_out` in `scenarios/test_frozen_syncs.py` is the expected failure. It runs in a virtual machine.
