# A command that was being reaped was counted as a live process

**Found by** `test_a_key_keeps_its_position_and_its_count`, once, on a machine with a load of about 100.

**How it showed.** `exec --sync -- true` reported one process in a container that had none.

**Cause.** This is inferred, and was not caught in the act. A supervisor reaps its command only after its report, and so while the save counts. A process shows the state `X` while it is reaped, and only `Z` counted as dead.

**Fix.** Both do.

**Test.** `a_process_that_is_being_reaped_is_dead`.
