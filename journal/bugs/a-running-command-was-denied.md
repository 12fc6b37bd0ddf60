# A running command was reported as `denied`

**Found by** a tester of 0.8.

**How it showed.** Its token expired. That kind means that a command was not started, so a caller would run it again.

**Cause.** Both clients passed on the refusal of a later call about the command.

**Fix.** Once any attempt may have reached the host, a denial is `unavailable`, with the key and the cause.

**Test.** `test_a_command_that_has_started_is_never_denied`.

**Cost.** A bad token is also `unavailable` for an `exec` whose first server was down.
