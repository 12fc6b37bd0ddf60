# Stopping a host's unit was reported as a command's own signal

**Found by** a later independent test of operators' tools.

**How it showed.** SIGTERM went to a host and then to its shims and containers, as systemd sends it by default. In about one stop in 20, some `exec` exited 143 and not 125.

**Cause.** The command died, and its outcome was passed on before the host had acted on its own signal.

**Fix.** The packaged unit has `KillMode=mixed`, so only the host is signalled. That is the case's control, which passed. The unit was not run under systemd.

For other supervisors, a host that is about to pass an outcome on first looks whether it has been signalled, in the kernel's pending set and then in its handler's flag. If so the caller ends up with `fenced`. An exit of 143 waits half a second before that look, since the command may have been signalled first, or a thread may have taken the signal and not yet run its handler.

**What is left.** A command that is signalled well before its host, or that handles the signal and exits otherwise before the host has it, was still taken to have ended by itself, until [a later fix](early-sigterm-reads-as-own-end.md).

**Test.** `scenarios/outcomes/test_stopped_units.py` sends the signals itself.

**Cost.** An exit of 143 is reported half a second later. The host scans each answer of `exec` for an outcome.
