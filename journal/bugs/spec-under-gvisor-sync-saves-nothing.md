# `sync` saved nothing in a gVisor sandbox made from `--spec`

**Found by** the independent test of clients.

**How it showed.** By the manual's recipe, `mv old new; mkdir d; sync` exited 0, and was lost with the host.

**Cause.** gVisor's `sync` reaches only file systems in which something is open, and [the fix for `exec`](gvisor-sync-saves-nothing.md) is in forklog's own init.

**Fix.** The recipe's first process keeps the workspace open.

**Test.** None of the project's own, since no code changed. The case passed three times of three with the new recipe. A sandbox that departs from it still has the fault, which `test_sync_saves_in_a_callers_own_gvisor` in `scenarios/test_sandbox_specs.py` shows.

**Cost.** None.
