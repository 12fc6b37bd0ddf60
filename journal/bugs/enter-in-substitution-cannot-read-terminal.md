# In `$(forklog enter ...)` a command could not read the terminal

**Found by** an independent review of the fixes.

**How it showed.** It got `EIO`, and what was typed for it went to the caller's shell.

**Cause.** Since it got [a group of its own](kill-0-reaches-siblings.md), a command has the terminal only once it is stopped for using it. A shell ignores those signals in a substitution, and the command inherited that.

**Fix.** The supervisor gives them their default action.

**Test.** `test_it_reads_the_terminal_in_a_substitution` in `scenarios/commands/test_command_jobs.py`.

**Cost.** None.
