# A traced command crashed its supervisor

**Found by** the independent test of commands.

**How it showed.** After `PTRACE_TRACEME` and a signal, the caller heard `interrupted`, and the command outlived its limit.

**Cause.** A tracer hears of stops without asking, and the supervisor took one for an end.

**Fix.** It detaches, and passes the signal on. So does the init.

**Test.** `test_a_command_that_has_its_parent_trace_it_has_its_own_outcome` in `scenarios/commands/test_command_kills.py`.

**Cost.** None.
