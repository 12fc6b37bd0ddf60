# A slow commit used up a new lease's term before its host had heard of it

**Found by** the independent test of the core, in three scripts.

**How it showed.** Each needed only a store that stalled for 8 to 14 s under a resume or a spawn.

- A plain `delete` or `resume` took the new lease from a healthy host, 8 times in 12. Four callers were given a mount of a deleted session.
- `list` named a child that was still being delivered. A worker wrote in it, the child was moved, and the write was gone.
- While a repeat was mounting, a fork of a bare child lacked a write that had finished in its mount.

**Cause.** The leader guessed from the clock whether a lease was still being delivered: it was, for 7 s from its grant. The clock was there for calls that are dropped half way. But a grant is noted before its commit, and no host hears of it until after. And a lease whose commit had timed out was marked as one that no host knows, and kept that mark while a repeat mounted it.

**Fix.** The call holds a token, and a lease is on its way for as long as that exists, so a dropped call needs no clock. Such a lease cannot lapse. A repeat clears the mark before it tells a host.

The finder also read that a repeat which then fails keeps such a lease, since a listing might have named it, and leaves its session `held`. The leader now notes whether one did. Without that, the independent test of this fix saw a spawn stay on a host that was cut off, for as long as the cut lasted, and a session that was never mounted become `held`.

That test also repeated the first case under a new leader, whose inherited lease had no token. A repeat now gives one to each lease that it offers. A live host's failure to claim the lease does not count meanwhile, but its death does, or a caller who kept repeating would keep a dead host's lease.

**A wrong guess.** We had seen the 7 s while fixing [the move of a listed lease](repeat-moves-a-listed-lease.md), and left it, since no mount takes that long. We had not counted the commit.

**Tests.** `a_lease_whose_delivery_outlasts_a_term_is_neither_taken_nor_named`, `a_lease_that_a_repeat_is_delivering_for_a_dead_leader_is_not_taken`, `a_repeat_that_fails_after_an_outage_gives_back_a_lease_that_was_never_named` and `a_fork_has_a_holder_save_whose_lease_a_repeat_has_taken_up` in `crates/control/server/tests/sessions/arriving_mounts.rs`.

**Cost.** If a host dies under a spawn, its leases lapse no sooner than the spawn is answered.
