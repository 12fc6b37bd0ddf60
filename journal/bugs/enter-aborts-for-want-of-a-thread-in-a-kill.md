# `enter` aborted for want of a thread while it killed its command

**Found by** reading, and then reproduced with a limit of no processes.

**Cause.** The search for the command's processes ran in Tokio's pool, which panics if it can start no thread.

**Fix.** The search starts a thread of its own, and runs in its caller's if that fails.

**Test.** `test_enter_kills_its_command_with_no_new_thread`.
