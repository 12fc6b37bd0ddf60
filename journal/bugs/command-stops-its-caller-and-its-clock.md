# A command can stop its caller, and its own clock

**Found by** the independent test of sandboxes and gVisor.

**How it showed.** It ignored SIGTTIN and SIGTSTP and sent both to its own group. The caller stopped, and after `fg` a command of 6 s was scored under a limit of 2 s.

**Cause.** `Job::note_stop` takes any stop of the supervisor for the terminal's doing.

**Still open.** No fix was built. Passing on only the kernel's signals would not do: an editor that reads Ctrl-Z sends SIGTSTP to its own group, and a command gets a real SIGTTIN by reading `/dev/tty`.

**Test.** `test_a_command_cannot_stop_its_caller` in `scenarios/outcomes/test_final_clocks.py` is an expected failure.
