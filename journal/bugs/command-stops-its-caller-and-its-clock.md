# A command could stop its caller, and its own clock

**Found by** the independent test of sandboxes and gVisor.

**How it showed.** It ignored SIGTTIN and SIGTSTP and sent both to its own group. The caller stopped, and after `fg` a command of 6 s was scored under a limit of 2 s.

**Cause.** `Job::note_stop` takes any stop of the supervisor for the terminal's doing.

**Fix.** Who sent the signal decides nothing: an editor that reads Ctrl-Z sends SIGTSTP to its own group, and a command gets a real SIGTTIN by reading `/dev/tty`. So the rule rests on how the caller started the command. A stop is passed to the caller's job only if the command has no time limit and its output is the terminal. Otherwise the command is continued.

**What that broke.** A job with a time limit that read the terminal from the background stayed stopped after `fg`, since a shell sends no SIGCONT to a job that it takes to be running. The joiner now looks at the terminal ten times a second while its command waits for that (`test_a_job_with_a_time_limit_gets_the_terminal_after_fg`).

**Tests.** `test_a_command_cannot_stop_its_caller` in `scenarios/outcomes/test_final_clocks.py`, and `test_a_command_that_stops_itself_keeps_its_time_limit` in `scenarios/commands/test_command_jobs.py`.

**Cost.** Ctrl-Z does nothing while such a command has the terminal.
