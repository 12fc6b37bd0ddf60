# An automatic move undid another caller's synced write

**Found by** a tester of 0.8.

**How it showed.** The command line synced a file under a Python workspace's lease. After a host's death or a drain, the workspace's next call rolled the session back to its own checkpoint.

**Cause.** The comparison of positions was skipped whenever a call was under way, and the call that finds a lease lost always is.

**Fix.** Only a call that may have been cut short, under `carry_on`, can account for later saves.

**Test.** `test_a_move_keeps_what_another_caller_has_synced`.

**Cost.** Such a workspace gets `Fenced`.
