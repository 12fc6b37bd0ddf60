# Two workspaces of one lease erased each other's work

**Found by** a tester of 0.9.

**How it showed.** A repeated `resume` gave a second object for one lease. One's move then undid what the other had saved.

**Cause.** Each has its own checkpoint, but they shared the client's name as a caller, and the key of their moves. So one's move passed for a repeat of the other's.

**Fix.** Neither of two such workspaces moves, and each workspace has its own keys for moves. Without `carry_on`, a `put` under way no longer excuses any save since the checkpoint, which also protects a write that another process has made through the lease's path.

**Test.** `test_a_put_after_a_loss_undoes_no_write_that_the_leader_cannot_tell_apart`.

**Cost.** With `carry_on`, or with services, a write through the path by another process can still be undone. Only the host could tell it apart.
