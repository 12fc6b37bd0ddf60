# A move undid a write under a lease that its client had never heard of

**Found by** a reading of the client.

**How it showed.** A move's answer was lost. Another caller synced a file under the new lease, which a drain then paused. The client heard that it had ended, and went back to its start.

**Cause.** That second roll-back was a plain one, which the leader does not judge.

**Fix.** It is an unnoticed move too, from a lease of which the client has used nothing.

**Test.** `test_a_move_keeps_what_was_synced_under_a_lease_that_it_never_heard_of`.

**Cost.** None.
