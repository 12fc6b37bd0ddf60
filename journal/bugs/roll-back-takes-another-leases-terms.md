# A roll-back took the time to live of another lease

**Found by** a tester of 0.8.

**How it showed.** The heir of a lease with no terms had the owner and the time to live of a later lease. The heir of an expired lease never expired.

**Cause.** Terms were stored by session. Each new lease replaced them, an expiry set the time to live to zero, and a lease that was given back dropped it.

**Fix.** Each of those three first copies the terms to a row of the lease, which the roll-back reads. A lease that was followed by another under 0.8 has no such row, and its heir gets the defaults.

**Test.** `an_heir_has_the_terms_of_the_lease_that_was_named`, in `sim/moves`.

**Cost.** One small row for each later lease of a session that has terms.
