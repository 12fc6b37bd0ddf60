# A container's own memory kill is blamed on its host (open)

**Found by** an independent review of the fixes to commands. It is older than they are.

**How it showed.** Short commands ran beside memory hogs in a container of 64 MiB, with cgroup v1. One was `interrupted` with "the host ran out of memory", although the host had plenty. That took 573 commands on one build and 965 on another, and did not happen without the hogs.

**Cause,** by reading. The kernel counts a shortage before the kill that follows from it. A command that takes its first counts between the two later sees a new kill and no new shortage, which `has_foreign_kill` takes for the host's.

**Fix.** None was tried.

**Test.** None. We know no way to hold the kernel between the two counts, so an expected failure could pass by chance.
