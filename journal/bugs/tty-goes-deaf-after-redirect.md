# A command that redirected its streams lost its terminal

**Found by** the independent test of reports.

**How it showed.** It could no longer read or write `/dev/tty`, and hung.

**Cause.** Nothing else had the replica open, so the relay took the terminal for closed.

**Fix.** The init keeps it open until the command has ended.

**Test.** `test_a_terminal_outlasts_its_commands_streams` in `scenarios/commands/test_command_streams.py`.

**Cost.** None.
