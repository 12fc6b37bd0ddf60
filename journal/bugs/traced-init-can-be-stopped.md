# A command could stop its container's init

**Found by** a whole run of the tests under load, in which `killing_or_stopping_every_process_is_the_commands_own_doing` hung.

**How it showed.** After `kill 1; kill -STOP 1` under runc, the init was in the state `T`, and the next command never started.

**Cause.** Linux drops a SIGSTOP that a namespace sends to its own init, but not while that init is traced. The shim traces it for a millisecond after each SIGTERM, to see who sent that. The test's two signals usually both come before the trace, so it hung only when load spread them out.

**Fix.** The shim sends SIGCONT after it lets the init go. That ends a stop, and discards one that is pending.

**Test.** `scenarios/commands/test_traced_init.py`, which sends both signals without a pause.

**Cost.** None.

**Where it came from.** It was a regression of da3f8c09, which removed the supervisor's SIGCONT. Its test passes on 0.6.0, and fails on 06dd2813.
