# A test's guest could still hang when it started a container

**Found by** a review of the tests that fail by chance, by reading. No such hang was caught.

**Cause.** [QEMU 7.2 can hang](../flaky-tests.md#a-guest-that-hangs-at-boot) when the kernel patches code that another processor runs. A probe on `text_poke_bp_batch` counted 16 patches while a guest with four processors started a cluster and ran one command. Twelve were for the first or the last cgroup with a cpuset, a quota, memory accounting or a device filter. Four followed code that runs only once, such as that which draws the network's secrets.

**Fix.** `scripts/on-kernel` makes one connection, and creates a container that stays, before it starts the other processors. The same workload then made no patch. A later QEMU was not to be had from Debian 12 or conda-forge.

**Test.** None singles it out. The count above is no part of the suite, and the tests that use a guest passed once afterwards.

**What is left.** A test that is the first to use some other static key would bring the risk back.
