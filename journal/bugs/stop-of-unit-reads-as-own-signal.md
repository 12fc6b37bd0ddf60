# Stopping a host's unit was reported as a command's own signal

**Found by** a later independent test of operators' tools.

**How it showed.** SIGTERM went to a host and then to its shims and containers, as systemd sends it by default. In about one stop in 20, some `exec` exited 143 and not 125.

**Cause.** The command died, and its outcome was passed on before the host had acted on its own signal.

**Fix.** The packaged unit has `KillMode=mixed`, so only the host is signalled. That is the case's control, which passed. The unit was not run under systemd.

**What is left.** Another supervisor that signals every process still causes it. Looking at a flag that the signal's handler sets would only narrow the race, since the handler may run after the thread that passes the outcome on. It was not tried.

**Test.** `scenarios/test_stopped_units.py` sends the signals itself, and remains an expected failure.

**Cost.** None.
