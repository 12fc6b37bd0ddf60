# A queued move ended its lease, and was then refused for that

**Found by** a tester of 0.8.

**How it showed.** `roll-back LEASE --to S --wait` met a full host. It exited with 3, and its healthy lease was gone with its unsaved writes.

**Cause.** A queued roll-back to a new session ends its lease, so that two calls for each other's hosts do not wait for ever. It ended it as one that had lost writes, and its own next poll refuses such a lease.

**Fix.** If the call needs the lease's writes, it pauses the lease instead. The session keeps its place either way.

**Test.** `a_queued_move_to_a_new_session_gets_its_turn_with_every_write`, in `sim/moves`.

**Cost.** None.
