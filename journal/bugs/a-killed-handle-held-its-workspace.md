# A workspace never moved after `with workspace.start(...)`

**Found by** a tester of 0.8.

**How it showed.** It stayed on a draining host until the deadline.

**Cause.** A handle counted as open until its outcome was read, which nobody does after its block has killed it.

**Fix.** A confirmed kill at the end of the block closes it.

**Test.** `test_a_command_that_its_block_has_killed_holds_no_workspace`.

**Cost.** None.
