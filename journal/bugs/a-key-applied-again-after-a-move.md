# A key applied again after a move

**Found by** a tester of 0.8.

**How it showed.** The keys of a `put`, a `start` and a cancelled `exec` ran again under the new lease. So did a finished command's, if its repeat was the call that met the move.

**Cause.** A key was recorded only when a command returned, and checked only before the call waited for a move.

**Fix.** Each key is recorded before its first send, and checked before every send. See [what a workspace remembers](../what-a-workspace-remembers.md).

**Test.** `test_no_key_applies_again_after_a_move`, `test_a_repeat_that_meets_the_move_does_not_run_again`.

**Cost.** A workspace keeps each key that its caller knows, for as long as it lives.
