# A command that calls `pivot_root` voids its own score

**Found by** the independent test of sandboxes and gVisor.

**How it showed.** It exited with 1 and was `interrupted`, as if the machine had replaced the fixed path.

**Cause.** Commands share the init's mount namespace, so the call moves the root through which the view is watched.

**Still open.** No fix was built. A seccomp filter cannot tell the sandbox's own namespace from a nested one, and would break every container runtime and `bwrap` inside a sandbox.

**Test.** `test_a_command_that_moves_its_root_keeps_its_exit_code` in `scenarios/outcomes/test_final_clocks.py` is an expected failure.
