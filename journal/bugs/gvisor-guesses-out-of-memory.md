# Under gVisor, `out_of_memory` is a guess

**Found by** the developers, with [the same fault under cgroup v1](memory-kill-marks-wrong-command.md).

**How it showed.** An earlier command's daemon used up the memory. A command that only waited for a file was marked `out_of_memory`.

**Cause.** The machine's kernel sees gVisor's processes and not the container's, and the whole container dies. Every command that was running then gets the mark.

**What is left.** It is open, and no fix was tried.

**Test.** `scenarios/test_guessed_memory_kills.py` has the expected failure. Its control uses runc.
