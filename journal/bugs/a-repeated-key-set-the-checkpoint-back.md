# A repeated key set a workspace's checkpoint back

**Found by** a tester of 0.8.

**How it showed.** After `key=error.key` had collected an old outcome, a move dropped later synced turns, or a daemon.

**Cause.** The repeat's answer has the checkpoint and the survey of its first send, and was taken for the newest.

**Fix.** A repeat teaches nothing. See [what a workspace remembers](../what-a-workspace-remembers.md).

**Test.** `test_a_repeated_key_does_not_set_the_checkpoint_back`, `test_a_repeated_key_hides_no_later_process`, and `test_history.py`.

**Cost.** With `carry_on`, a repeat costs a survey and a save.
