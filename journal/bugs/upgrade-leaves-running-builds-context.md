# A build of 0.6 that an upgrade cut short left its context (open)

**Found by** the independent test of operators' tools.

**How it shows.** The build's context is still stored after the upgrade, and often its session too.

**Cause.** A leader cleans up for the builds that have an open row, and 0.6 wrote none.

**Why there is no fix.** A context of 0.6 is an import with no name, and no row tells it from a user's. Deleting by a guess would be a loss, and [deleting sessions by their label was one](build-clean-up-deletes-users-fork.md). So the upgrade's steps ask that builds end first.

**Test.** None, since the suite runs no program of 0.6.
