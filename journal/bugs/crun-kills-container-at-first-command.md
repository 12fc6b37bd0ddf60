# Under crun, a container could die at its first command

**Found by** the independent test of clients.

**How it showed.** On two busy cores, about 1% of first commands were `interrupted`, with no fault.

**Cause.** At its first command the init asks to die with its parent, which it took to be the shim by then. But `crun run --detach` can return while a process of its own is still the init's parent.

**Fix.** A container has started only once the shim has adopted its init.

**Test.** `test_a_container_outlives_its_runtimes_last_process` in `scenarios/outcomes/test_unheard_losses.py` forces the race, with a wrapper that stays for 3 s.

**Cost.** A read of `/proc` at each start.
