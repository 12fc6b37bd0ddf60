# `kill 0` in a sandbox reached siblings and the trainer

**Found by** the independent test of commands.

**How it showed.** `trap 'kill 0' EXIT` under `enter` ended other leases' commands, which reported signal 15 as their own.

**Cause.** A command stayed in its caller's process group, and a signal to a group crosses PID namespaces.

**Fix.** Each command has a group of its own. Its joiner stays in the caller's, and passes on whatever is sent there. The command gets the terminal when it is stopped for using it, or at once if `enter` is a shell's job by itself, and Ctrl-Z is passed back.

**Test.** `test_kill_0_reaches_no_caller` in `scenarios/commands/test_command_jobs.py`. The other tests there hold job control to what it was.

**Cost.** One more process for `--in-place`. While a command has the terminal, Ctrl-C does not reach the script that called `enter`. SIGSTOP to the caller's group no longer stops the command.

**Options that lost, and what is left.** Handing the terminal over at every start would take Ctrl-C from a trainer, and its commands would take the terminal from each other.
