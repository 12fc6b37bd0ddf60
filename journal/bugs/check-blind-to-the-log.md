# `check` called a log intact that would not open again

**Found by** the independent test of operators' tools.

**How it showed.** A head, a slot or a checkpoint's pack was lost under a running server. `check` said `intact`, and after a restart the session could not be read.

**Cause.** `check` took the rows from the leader's memory. Small files are only there.

**Fix.** Each leader now reads its shard from the store as a successor would, without writing (`crates/control/log/src/audit.rs`). The replay must reach the leader's last durable slot, and every node and segment of the checkpoint must match its hash. The leader holds a view meanwhile, which keeps the checkpoint from being deleted, and replays again if the floor rose. The roster and the tests of a cold start are checked too.

At first this ran before the families, and a test of `check`'s progress failed, since no byte had been counted after ten round trips. It now runs beside them.

**Test.** `test_check_reads_the_log_from_the_store` in `scenarios/stores/test_restores.py`, for five kinds of object.

**Cost.** `check` reads every shard's checkpoint and lists its packs. `check S` reads the checkpoint of one whole shard.
