# All of a host's containers weighed as much as one thread

**Found by** a tester of 0.9.

**How it showed.** With cgroups of version 1, twelve busy containers got 2.7 s of three cores, and three busy processes beside their host 4.4 s. That wait counted against time limits.

**Cause.** The cgroup that holds them all had the default weight.

**Fix.** Each container's start gives it a thread's weight for each container, up to the number of cores. That is never more than they had in 0.8 under runc, and a host that keeps all its cores' threads busy still gets half. The weight falls only at the next start.

**Test.** `test_containers_weigh_a_thread_each_below_their_host`.
