# All of a host's containers weigh as much as one thread

**Found by** the tester of [the cgroup that brought it](../containers-commons.md).

**How it showed.** With cgroups of version 1, twelve busy containers beside three busy processes got 2.7 s of three cores, where release 0.8 gave them 7.9 s.

**Cause,** by reading. `commons::limit` leaves `cpu.shares` at its default.

**Open.** No fix has been tried. The weight could follow the number of live containers, up to that of the cores.

**Test.** None yet.
