# A fork, snapshot or pause that met a move failed

**Found by** a tester of 0.8.

**How it showed.** 6 and 11 of 20 sandboxes gave status 500 during a drain.

**Cause.** The move ended the lease under the call's survey, and the refusal was passed on.

**Fix.** [The state machine](../a-sandboxs-life.md) reads again after any step that another has overtaken.

**Test.** `test_a_snapshot_that_meets_a_move_succeeds`.

**Cost.** None.
