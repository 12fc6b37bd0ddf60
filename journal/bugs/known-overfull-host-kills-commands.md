# An overfull host's kill was reported as the command's own

**Found by** the developers, and given a case by the independent test of commands.

**How it showed.** A command within its limit was killed for the memory of its host, and marked `out_of_memory`.

**Cause.** The cgroup counts a kill whatever limit caused it.

**Fix.** A kill is the container's own only if its own limit has refused it memory meanwhile. Otherwise the running commands, or else the next, are `interrupted`.

**Test.** `test_an_overfull_host_is_not_the_commands_doing` in `scenarios/commands/test_command_kills.py`.

**Cost.** None.

**Options that lost, and what is left.** Version 2 counts a container's own shortages exactly, but the test machine has only version 1. That counts every time the limit is met, so a container whose cached files filled its limit was blamed until [a later fix](memory-kill-marks-wrong-command.md). Hosts still take more than they can hold.
