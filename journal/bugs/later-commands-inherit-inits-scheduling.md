# Later commands inherited what one had done to the init's scheduling

**Found by** the independent test of containers.

**How it showed.** After `renice`, `taskset`, `chrt` and `ionice` on process 1, every later command had nice 19, one core and the idle classes.

**Cause.** Each command descends from the init, which cannot raise its own priority again.

**Fix.** At first the shim restored the init's scheduling before each command. Now the init has [two capabilities](entrypoint-is-not-process-1.md) that commands lack, so the kernel refuses them those calls, and that code is deleted.

**Test.** `test_no_command_inherits_what_another_did_to_the_inits_scheduling` in `scenarios/outcomes/test_final_clocks.py`.

**Cost.** The calls give `EPERM`, where Docker allows them.
