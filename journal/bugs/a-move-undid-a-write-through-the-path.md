# An automatic move undid a write that was synced through the lease's path

**Found by** a tester of 0.9.

**How it showed.** Another program wrote and synced a file in the mount of a workspace with `carry_on`. A drain then cut a command short, and the move went back to a checkpoint from before that file.

**Cause.** Records named only the callers of commands and puts, so a write through the path passed for the command's.

**Fix.** A mount looks at who changes a name or an attribute, or opens a file for writing. Whatever a remote call starts is a descendant of the lease's shim. Any other writer makes the lease's callers unknown, and no move then undoes a saved record. The client no longer has to hide a `put` that is under way.

**On the way.** [The design](../moves-decided-by-the-cluster.md#writers-through-the-path) has the other options. The first version took the shim's own threads for outsiders, since they have other names and their parent is the zygote. The test's control caught that.

**Test.** `test_no_move_undoes_a_write_through_the_leases_path`, and `test_a_repeat_undoes_no_change_through_the_leases_path`, which also stores to a mapping that is older than the checkpoint.

**Cost.** One read of `/proc` for each writing thread and ancestor every 100 ms, and none once a lease has had an outsider.
