# `exec` ignored SIGTERM behind a full pipe

**Found by** the independent test of commands.

**How it showed.** It did not exit until its reader had gone.

**Cause.** The blocked write held the standard library's lock on the stream, which the last report needed.

**Fix.** Output goes to the bare descriptor.

**Test.** `test_sigterm_ends_exec_behind_a_full_pipe` in `scenarios/commands/test_command_streams.py`.

**Cost.** None.

**Options that lost, and what is left.** If the full pipe is also where the error must go, as with `2>&1`, `exec` kills the command and then waits to print that.
