# Under gVisor, `out_of_memory` is a guess

**Found by** the developers, with [the same fault under cgroup v1](memory-kill-marks-wrong-command.md).

**How it showed.** An earlier command's daemon used up the memory. A command that only waited for a file was marked `out_of_memory`.

**Cause.** The machine's kernel sees gVisor's processes and not the container's, and the whole container dies. Every command that was running then gets the mark.

**Fix.** There were two things under one name. One was a real guess: a command with no cgroup was marked if it failed in any way while a kill was counted and it ran alone. That is deleted. The other is known: the kernel killed the container for its memory, and the command with it, by signal 9. The mark stays for that. It says that the command was killed for memory, which under runc need not be the one that took most either.

**What is left.** That all die together is [gVisor's own doing](gvisor-hog-kills-every-command.md). No field of an outcome tells a container's death from a process's.

**Test.** `scenarios/outcomes/test_guessed_memory_kills.py`. Its expected failure had demanded that the waiting command exit 0, which plain `runsc` cannot give either. It now asserts each runtime's exact outcome.
