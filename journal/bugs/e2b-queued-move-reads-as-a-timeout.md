# A command that waited for a move passed for a timeout

**Found by** a tester of 0.8.

**How it showed.** A drain found one free place for three sandboxes. `echo hi` in the two that queued raised `TimeoutException`.

**Cause.** The front looked for stalls only by asking a lease, and they had none.

**Fix.** A request times its own wait for a lease or for readiness, and near its timeout that counts as a stall.

**Test.** `test_a_pause_withdraws_a_move_that_waits_in_the_queue`.

**Cost.** A command that woke a slow template and then ran into its own timeout gets no score.
