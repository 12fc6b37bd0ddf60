# The counter of system calls hid disks' failures, and so ended healthy leases

**Found by** a run of the whole suite, before the release.

**How it showed.** Nine tests and the checker lost their leases at one instant, with "one of the host's disks has failed, and it is not known which".

**Cause.** The new counter ran at an ordinary tracepoint, for every system call. The kernel skips such a program on a core that is running another, and a request's failure arrives by an interrupt. One test's failing disk was therefore skipped, and a skip ends every overlay on the machine. The overlay's tests had passed several times by themselves.

**Fix.** The counter is at a raw tracepoint, which holds back no other program.

**Test.** No test forces it. The suite's tests of failing disks showed it by chance.

**Cost.** A raw program cannot read a call's arguments, so [32-bit sync calls are told apart in another way](../overlay-unmarked-calls.md).
