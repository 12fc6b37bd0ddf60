# SIGUSR1 or SIGQUIT to its job killed `run`

**Found by** a later independent test of clients.

**How it showed.** A command that handled the signal was killed instead, no outcome was printed, and the session stayed held.

**Cause.** `run` and `enter` caught only SIGTERM, SIGINT and SIGHUP. The joiner did pass the others on, but the caller's death killed the command.

**Fix.** Both take no notice of the other signals that would end them and that tell of no fault of their own.

**Test.** `test_run_outlasts_a_signal_that_its_command_handles` in `scenarios/commands/test_command_jobs.py`.

**Cost.** Such a signal does nothing if it is sent to `run` alone. Passing it on would deliver one that was sent to the job twice.
