# A limit on a sandbox's init voided every later command

**Found by** the independent test of sandboxes and gVisor.

**How it showed.** After `prlimit --pid 1 --nofile=0:0`, later commands were `unavailable`.

**Cause.** The init could no longer accept a caller.

**Fix.** A seccomp filter refuses to set a limit of process 1. The container's remedy, a saved group that no command has, was not used: a sandbox's root has `CAP_SYS_RESOURCE` over the init, and an ordinary user's sandbox maps only one group. That was reasoned, and not tried.

**Test.** `test_no_command_sets_a_limit_of_its_sandboxs_init` in `scenarios/outcomes/test_final_clocks.py`.

**Cost.** In a nested PID namespace, process 1 cannot be named in `prlimit` either.
