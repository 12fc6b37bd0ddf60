# The adapters waited for ever for a command that no signal ends

**Found by** a reading of the journal.

**How it showed.** Nobody met it. [An earlier fix](a-long-save-voids-a-cancelled-command.md) had named it as its cost.

**Cause.** The outcome may wait for the agent's own save, so the wait had no bound.

**Fix.** Once the lease has had nothing to save for the client's timeout, the trial is disturbed.

**Test.** `test_a_cancelled_command_that_no_signal_ends_disturbs_its_trial`.

**Cost.** None.
