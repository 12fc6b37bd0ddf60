# A command that was signalled before its host was taken to have ended by itself

**Found by** the developers, as what [the fix for a unit's stop](stop-of-unit-reads-as-own-signal.md) had left.

**How it showed.** SIGTERM went to a container's processes, and only later to the host. `exec` exited 143, or 0 if the command handled the signal.

**Cause.** The only evidence of a stop was the host's own signal.

**Fix.** A command's supervisor blocks every signal, so such a SIGTERM stays pending there, and the kernel shows that its sender was outside the container. The supervisor looks for one when the command ends. It then kills what is left, and the command is `interrupted`. We took it that no process inside can forge that sender, which [was wrong](sigterm-to-container-is-misjudged.md).

**What is left.** If the command alone is signalled, its parent learns only the signal's number, or nothing if it was handled, and the outcome is delivered before anything else happens. Only tracing the command or the kernel would show the sender, and that was not tried. Under gVisor a command is no process of the machine.

That remainder is a limit and no bug. `waitid` gives a parent the child's id, its user and its status, and no sender. A command that handles the signal and exits 0 has the very status of one that got none. Docker learns of an end by the same call, though it was not run for this.

**Tests.** `test_a_signal_that_comes_before_the_hosts_is_not_the_commands_doing`, `test_a_signal_to_a_command_alone_gives_the_status_that_wait_gives` and `test_no_command_can_pass_its_own_signal_off_as_a_stop`, in `scenarios/outcomes/test_stopped_units.py`.

**Cost.** One system call for each command.
