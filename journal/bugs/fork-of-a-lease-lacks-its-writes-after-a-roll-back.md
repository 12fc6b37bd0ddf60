# A fork that named a lease lacked its writes after a roll-back

**Found by** a tester of 0.8.

**How it showed.** A fork, merge or commit of a lease succeeded without a synced file: sometimes beside a `roll-back --same-session`, and always after one of a paused lease.

**Cause.** The lease was checked before the session's lock was taken, and the head then stood for it. A lease that had been released passed the check for ever.

**Fix.** `leases::resolve` is the one way from a name to a point, and checks the lease in the caller's transaction. A roll-back stores the position that it went back to under its epoch, and a released lease is refused if any later one is before its end. Searching the records for a roll-back would have needed no new row, but they can be many, or trimmed. So a roll-back that 0.8 made of a paused lease is still not seen.

**Test.** `a_fork_that_names_a_lease_has_its_writes_or_is_fenced` and `a_paused_lease_stands_for_its_writes_until_they_are_undone`, in `sim/moves`.

**Cost.** One row for each roll-back that keeps its session, and one scan when a call names a lease that has been released.
