# Under gVisor a fork bomb voids scores

**Found by** the tester of [the cgroup that brought it](../containers-commons.md).

**How it showed.** On a host with 2,000 process ids, a bomb in a container of 32 processes took 1,337 and was `interrupted`. In one of two runs a neighbour lost its container.

**Cause,** by reading. The container's cap on the machine's ids ignores the cgroups above the host, and every refusal under gVisor is taken for the host's shortage.

**Mended in part.** The cap is now half of the containers' real share, as it is when their host starts, so one bomb leaves its neighbours the rest.

**Open.** The bomb still voids its own score. A refusal at that cap could count as the command's own.

**Test.** `test_a_fork_bomb_is_scored_under_gvisor` is an expected failure.
