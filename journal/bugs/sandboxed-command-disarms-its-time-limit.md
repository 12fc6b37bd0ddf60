# A sandboxed command outlived its limit by disabling or killing its parent

**Found by** the independent test of sandboxes and gVisor.

**How it showed.** After `prlimit --pid $PPID --nofile=0:0` a command was `unavailable` after 17 s, and went on writing. One that changed its user and killed its parent was reported as killed, and went on too.

**Cause.** Only the supervisor could kill a sandboxed command. Its death was covered by `PR_SET_PDEATHSIG`, which a change of ids clears and no child inherits.

**Fix.** A command of `enter` has a mark, as a container's has, and `enter` kills by it from outside when the supervisor is gone or silent for a second. The mark is random, since `enter` sees the whole machine. The filter that kept the mark under gVisor keeps it in a sandbox, and now covers 32-bit programs. If the kill is still not confirmed after 15 s, the sandbox is ended; no test reaches that.

**Test.** `test_no_process_outlives_a_disabled_parent` in `scenarios/outcomes/test_final_clocks.py`.

**Cost.** One more seccomp filter for each sandboxed command, and `ulimit -m` shows the mark. Under `--in-place` a process can still shed it.
