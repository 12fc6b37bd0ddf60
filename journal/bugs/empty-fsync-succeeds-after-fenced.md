# An `fsync` with nothing to save succeeded after `fenced`

**Found by** the manual, which admitted it.

**How it showed.** A frozen host's session was deleted by force, and `sync` said `fenced`. The host woke out of reach of its servers, and an `fsync` in the old mount returned 0.

**Cause.** A save that makes no record asks no server.

**Fix.** An `fsync` that finds nothing unsaved has the leader confirm the lease, beside its save. One that finds something needs no more, since its record is sent after the call began.

**What was rejected.** `syncfs` does not do the same. The kernel sends it to every mount for a machine-wide `sync`, which would then wait out each outage of the servers even on an idle host. Its success still says only what is true, that every write is saved.

**Test.** `test_an_empty_fsync_does_not_succeed_after_fenced` in `scenarios/sessions/test_ended_leases.py`.

**Cost.** Such an `fsync`, as of a directory after its file, takes a call and a read of the store, and waits in an outage.
