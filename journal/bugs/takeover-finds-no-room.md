# A takeover found no room in a full cluster

**Found by** the independent test of the control plane.

**How it showed.** With every host full, `resume --takeover` ended `no_room`, so a trainer that had crashed could not take its sessions back.

**Cause.** Placement counted the lease that the call replaces.

**Fix.** If no host has room, the session stays on its holder's.

**Tests.** `test_a_takeover_keeps_its_place_in_a_full_cluster` in `scenarios/queueing/test_full_hosts.py`.
