# An output left a sealed lease after a sync that the kernel had failed

**Found by** a review of 0.8's design, and then shown by a tester of 0.8.

**How it showed.** A program stored to a mapped page, called `msync` just after a takeover, and told a forwarded port of its step. In 91 of 180 aimed takeovers, that step was not in the session.

**Cause.** Linux writes dirty pages back before it sends `FSYNC`, and returns their error without sending it. So [counting the sync calls that fail](an-output-leaves-after-a-failed-sync.md) could never reach this one. The gate then stood open, because `Saver::release` preferred an open gate to the workspace's failure.

**Fix.** The rule no longer lists the ways in which a sync can fail. After each hold the gate looks at the workspace's failure, and nothing leaves one that has failed, unless its last save was committed with every store. Two more ways to fail a sync leave the workspace alive, and each is closed by itself:

- A signal can cut a waiting `fsync` short. The call is now counted whenever it ends without its save, by a guard, so that no path can forget it.
- After an abort of the mount, as by `umount -f`, the kernel fails every call. Each output now polls the FUSE device first, and an abort fails the lease.

The exits were a list too, since any code could read from a shim and send the result on. A connection to a shim now takes a token that only `Ungated::read` gives, and only the gate opens an `Ungated`. Three callers go round it by name: the question about stalls, a drain's survey, and the figures of `top` and the metrics.

**What failed on the way.** Having the socket return `Ungated<Bytes>` was simpler, but the host itself acts on some answers, as when it brings an image. That would have taken a way to peek, which is no gate.

**Tests.** `nothing_leaves_a_workspace_that_has_failed`, `an_output_waits_for_a_sync_that_a_signal_has_cut_short`, `the_last_outputs_of_a_clean_pause_leave_until_a_sync_fails` and `a_mount_that_was_aborted_vouches_for_no_sync`. The helper `runs_ahead` of the older tests used to drop a sync that had to wait. It now lets that call go on, since a dropped one counts.

**Cost.** One `poll` with no wait for each output of a sealed lease on FUSE.
