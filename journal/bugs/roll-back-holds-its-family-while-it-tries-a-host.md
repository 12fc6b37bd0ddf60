# A roll-back held its family's lock while it tried a host

**Found by** a tester of 0.8, as a lead.

**How it showed.** With the new host frozen, a sibling's fork waited for 3.8 s.

**Cause.** The rehearsal of the mount ran inside the transaction, after the fork that takes the family's lock.

**Fix.** Every roll-back rehearses before it takes any lock, as a move does. The rehearsal has the files of the old lease's head, which are of the same base.

**Test.** `a_roll_back_that_waits_for_a_frozen_host_holds_no_sibling_up`, in `sim/moves`.

**Cost.** None.
