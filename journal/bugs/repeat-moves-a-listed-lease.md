# A repeated resume took a listed lease from a live host

**Found by** the independent reading of the fix to [entered children](entered-child-is-moved-with-its-writes.md), and then shown against a real server with stand-ins for hosts.

**How it showed.** A host mounted a session, and the server died before it answered. The new leader's `show` named the lease, so a program could enter it. The caller's repeat could not reach the host, whose heartbeats still arrived, and moved the session. The old lease was recorded as never mounted, so nothing said that writes might be lost.

**Cause.** The repeat proved that its caller had never heard of the lease, and took that for proof that nobody had. Giving a lease back already spared one that might have been listed. Moving it did not.

**Fix.** A lease that an earlier copy acquired ends as any lease in use does: only once it has lapsed, and as lost. Until then the repeat is `unavailable`.

Two cheaper ways were rejected. A mark in memory on each lease that a listing names is lost in a second change of leader. A stored mark would make every listing a write.

**Test.** `a_lease_that_a_new_leader_has_listed_moves_only_once_it_has_lapsed` in `crates/control/server/tests/sessions/attempts.rs`.

**Cost.** A resume whose server and host die together waits for the host's leases to lapse. One whose host is alive but cut off from the new leader waits for the cut to end, or for a takeover.
