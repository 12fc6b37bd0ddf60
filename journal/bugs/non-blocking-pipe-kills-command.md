# A caller's non-blocking pipe killed the command

**Found by** the independent test of commands.

**How it showed.** `exec` ended as `interrupted` at the first `EAGAIN`.

**Cause.** It took that for a broken stream.

**Fix.** It waits until the stream is ready.

**Test.** `test_non_blocking_pipes_kill_no_command` in `scenarios/commands/test_command_streams.py`.

**Cost.** None.
