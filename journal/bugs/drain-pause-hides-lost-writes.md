# `drain --pause` succeeds although a session's writes were lost

**Found by** the independent test of the operator's tools.

**How it showed.** A host was killed and restarted while its drain waited for a last save. The drain exited 0 with no leases listed, as a clean one does. The lease had ended as `host_lost`, and a file that was closed before the drain was gone.

**Cause,** from reading. `crates/cli/src/commands/drain.rs` ignores each `fenced` that its pauses get, whatever the cause. It also takes an empty list of leases for success when that comes from a new run of the host. `--wait` looks to have the second fault too.

**Fix.** Every lease that the host has listed gets an answer from the ledger. With `--pause` that is its pause's. With `--wait` it is that of a `sync`, sent once the lease has left the list. The drain fails as `fenced` with those that ended as `host_lost` or `failed`.

**What the first plan missed.** A draining host turns away mounts that were on their way, and those end as `failed` too. A drain of a busy host would have reported losses that never were. Their `fenced` now has the code `never_mounted`. That came from reading, and no test forces it.

The independent test of the fix left the host dead, and no lease was named. The drain now also asks about them when it gives the host up, which is only at its `--timeout`.

**Test.** `test_a_drain_tells_of_writes_that_it_could_not_save` and `test_a_waiting_drain_names_only_leases_that_were_lost` in `scenarios/nodes/test_drains.py`.

**Cost.** One more call for each lease that a waiting drain sees go.
