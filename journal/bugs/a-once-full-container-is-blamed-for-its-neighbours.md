# A container that was once full is blamed for its neighbours

**Found by** the tester of [the containers' cgroup](../containers-commons.md).

**How it showed.** One command touched its limit on processes. A later, small one could not fork because neighbours held the ids, and was scored.

**Cause,** by reading. `Refusals::read` goes by `pids.peak`, which never falls.

**Open.** No fix has been tried. Commands could get a fresh cgroup whose peak is their own, as for memory.

**Test.** None yet.
