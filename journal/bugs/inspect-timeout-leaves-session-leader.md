# With Inspect's `timeout`, a command leads its session

**Found by** the second independent test of the clients.

**How it showed.** `setsid failing-test` exited 0, since `setsid` forks if it leads a group. A program that calls `setpgid` got `EPERM`.

**Cause.** Docker's provider runs such a command as a child of `/usr/bin/timeout`. The adapter imitated that program's signals, and ran the command itself.

**Fix.** It runs the same program, with a limit of 31 years, so that the host's clock still decides. An image that lacks it, which Docker's provider cannot use, runs its commands as before.

**Cost.** One more process for each such command, or one more call for a sample whose image lacks the program.

**Test.** `test_a_command_with_a_timeout_leads_no_session` in `scenarios/adapters/test_inspect_as_under_docker.py`. Docker itself was not run.
