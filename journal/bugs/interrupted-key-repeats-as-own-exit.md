# The repeat of an interrupted key gave exit 137

**Found by** the independent test of commands.

**How it showed.** SIGTERM made `exec --key` end as `interrupted`, and the repeat reported signal 9 as the command's own.

**Cause.** The shim recorded a caller's kill as a plain signal.

**Fix.** The outcome has `killed`. The command line reports that as `interrupted`, and so does Python, except on the handle whose `kill()` it was.

**Test.** `test_an_interrupted_key_stays_interrupted` in `scenarios/commands/test_command_kills.py`.

**Cost.** A new optional field.

**Options that lost, and what is left.** An error in place of the outcome would have lost the output that a handle reads after `kill()`. A command that had ended before the kill came keeps its own outcome.
