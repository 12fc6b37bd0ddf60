# A preempted `run` reported the signal as the command's own

**Found by** the independent test of commands.

**How it showed.** After SIGTERM to both, `run` exited 143 in place of 125, in 13 of 900 tries.

**Cause.** It could hear of the command's end before its task had heard of the signal.

**Fix.** It reads what the handler itself has stored. If the command's status is that of SIGTERM or SIGHUP, it also waits 250 ms for its own, since a scheduler may signal processes in turn.

**Test.** `test_a_preempted_run_is_not_the_commands_doing` in `scenarios/commands/test_command_kills.py`.

**Cost.** Those 250 ms, for a command of `run` that ends with 143 or 129.
