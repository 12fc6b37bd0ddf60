# `drain --pause` succeeds although a session's writes were lost

**Open.** No fix has been tried.

**Found by** the independent test of the operator's tools.

**How it showed.** A host was killed and restarted while its drain waited for a last save. The drain exited 0 with no leases listed, as a clean one does. The lease had ended as `host_lost`, and a file that was closed before the drain was gone.

**Cause,** from reading. `crates/cli/src/commands/drain.rs` ignores each `fenced` that its pauses get, whatever the cause. It also takes an empty list of leases for success when that comes from a new run of the host. `--wait` looks to have the second fault too.

**Lead.** Remember every lease that was listed, and fail with those that ended as `host_lost` or `failed`.

**Test.** `test_a_drain_tells_of_writes_that_it_could_not_save` in `scenarios/nodes/test_drains.py` is expected to fail. A proxy holds the save's upload back until the host has been killed.
