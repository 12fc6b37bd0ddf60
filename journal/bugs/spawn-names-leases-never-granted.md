# A spawn named leases that were never granted

**Found by** the independent test of the core.

**How it showed.** Two hosts died just before `fork -n 200 --resume`, while other sessions of the family were being forked. The call exited 0 with 37 to 80 children `ended`, at an epoch that they did not have. When someone else resumed such a child and got that epoch, a repeat of the spawn returned their mount as its own.

**Cause.** `relocate` changed the call's shared placement before its commit. A fork anywhere in the family can refuse that transaction, since it reads the family's row with no lock. The next failed host's transaction then stored the false epochs with its own.

**Fix.** It changes a copy, and keeps that only after the commit.

**Test.** `a_move_that_was_refused_leaves_no_trace_in_its_spawns_answer` in `crates/control/server/tests/sessions/arriving_mounts.rs`. It holds one child's lock, so that a fork falls inside the transaction.

**Cost.** One copy of the placement for each host that fails.
