# A lease's own long save reset its forwarded connections

**Found by** [the hour against the gate](../testing-the-gate.md).

**How it showed.** On a healthy store of 1 MiB/s, a sealed command wrote and synced 45 MB. A connection that `forward` had been carrying was reset 32 s later, with "the answer is waiting for the lease's own save". A connection that was made meanwhile was reset once the caller's timeout had passed. Nothing had failed, so a program could break its verifier's connection with an error that is never scored.

**Cause.** [The rule for long saves](a-long-save-voids-a-cancelled-command.md) has every caller start its timeout afresh at the code `saving`. Three places still used a plain retry: the server's check of a port's lease, which has 30 s, the Rust client's opening of a stream, which the E2B front's ports use too, and the first call of `forward`.

**Fix.** The first two use `retry_through_saves`, and the third is a long call.

The server could have taken `saving` for a confirmation, as it does for other streams. But the store has not confirmed that answer, and a port's bytes follow no call that it has. So the connection stays in doubt, and passes nothing either way, until the save is over.

**Test.** `test_forwarded_connections_wait_for_a_save_that_outlasts_every_timeout` in `scenarios/sealed/test_long_saves.py`.
