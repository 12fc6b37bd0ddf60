# A storm of `processes` took a host past its memory

**Found by** `test_nodes_survive_a_storm_of_every_call`, which failed once in two runs.

**How it showed.** The kernel killed the host in the storm of `put`, at its limit of 576 MiB. But a storm of `put` alone took about as much as in 0.7, and the kernel's report showed an idle shim with 150 MiB and 14 MiB of page tables.

**Cause.** Each `processes` call, two storms earlier, read `/proc` on a thread of its own, with no bound but the runtime's. The shim was then idle, and kept what those threads had used. The group peaked at 478 MiB in the storm of `put` after that storm, and at 381 in a run without it.

**Fix.** A shim makes one listing at a time.

**Test.** The same one, unchanged. It catches this only in some runs.
