# A command that was reported killed ran on

**Found by** the independent test of commands.

**How it showed.** With no server up, SIGTERM made `exec` say that the command was killed. It ran to its end.

**Cause.** `exec` dropped the result of its kill, and the shim answered a kill before it had happened.

**Fix.** `exec/kill` answers once the command has ended. Without that answer, `exec` is `unavailable`.

**Test.** `test_a_kill_that_reached_no_server_is_not_reported_as_done` in `scenarios/commands/test_command_streams.py`.

**Cost.** None.
