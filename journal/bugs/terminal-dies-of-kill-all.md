# `kill -9 -1` hung up a command's terminal

**Found by** the independent test of commands.

**How it showed.** A `--tty` command died with 129 as its own doing, and its later output was gone.

**Cause.** The process that relayed the terminal could be killed from inside.

**Fix.** The container's init relays every terminal.

**Test.** `test_a_terminal_survives_kill_all` in `scenarios/commands/test_command_kills.py`.

**Cost.** None.
