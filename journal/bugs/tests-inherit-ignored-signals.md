# A test failed when the suite ran in the background

**Found by** a run of CI under a shell's `&`.

**How it showed.** `test_run_outlasts_a_signal_that_its_command_handles[QUIT]` failed.

**Cause.** A shell without job control starts a background job with SIGINT and SIGQUIT ignored. Every descendant inherits that, and a shell cannot trap a signal that was ignored at its start.

**Fix.** `scripts/test` starts each step with every signal at its default. For a direct run of pytest, the scenarios replace an ignored SIGHUP, SIGINT or SIGQUIT with a handler that does nothing, which no child inherits.

**Test.** `test_a_run_in_the_background_leaves_its_commands_their_signals` in `scenarios/test_runs.py`.

**Cost.** `nohup` no longer shields the steps of `scripts/test` from a hang-up. `setsid` does.
