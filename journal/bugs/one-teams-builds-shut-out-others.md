# One team's builds shut out every other's

**Found by** the independent test of stress and bad input.

**How it showed.** With 512 builds of one team waiting for a `RUN`, another team's was `unavailable`.

**Cause.** The limit was for the whole cluster.

**Fix.** Each namespace may have a 64th of it, whatever the others have, as in the queue.

**Test.** `test_one_teams_builds_leave_room_for_anothers` in `scenarios/builds/test_troubles.py`.

**Cost.** A server may lead 8 more builds for each namespace.
