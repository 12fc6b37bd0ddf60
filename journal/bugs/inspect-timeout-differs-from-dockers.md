# Inspect's `timeout` differs from Docker's

**Found by** a later independent test of the clients.

**How it showed.** With a `timeout`, a script that has no `#!` gave 126, and `timeout=0` raised at once.

**Cause.** Docker's provider runs the command under the program `timeout`, which gives such a script to the shell, and takes 0 for no limit.

**Fix.** The provider does both.

**Test.** `test_inspect_runs_a_command_with_a_timeout_as_the_program_timeout_does`.
