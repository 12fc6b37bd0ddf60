# An outcome that could not be printed gave exit code 1

**Found by** the independent test of clients.

**How it showed.** `exec --json -- true > /dev/full` exited with 1, as if the command had.

**Cause.** Every report that cannot be printed became an `internal` error, with that kind's usual code.

**Fix.** The outcome of `exec`, `enter` or `run` then exits with 125.

**Test.** `test_an_outcome_that_cannot_be_printed_is_no_exit_code` in `scenarios/commands/test_later_calls.py`.

**Cost.** None.
