# Later commands inherited what one had done to the init's scheduling

**Found by** the independent test of containers.

**How it showed.** After `renice`, `taskset`, `chrt` and `ionice` on process 1, every later command had nice 19, one core and the idle classes.

**Cause.** Each command descends from the init, which cannot raise its own priority again.

**Fix.** The shim notes the init's scheduling at its start, and restores it before each command. That takes `CAP_SYS_NICE` on the host.

**Test.** `test_no_command_inherits_what_another_did_to_the_inits_scheduling` in `scenarios/outcomes/test_final_clocks.py`.

**Cost.** Three system calls for each command.
