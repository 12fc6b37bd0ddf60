# A shim's starter panicked when its call was cancelled

**Found by** the recorded check of promises, with callers that hang up.

**How it showed.** A panic in the host's log. The host and its leases went on.

**Cause.** The starter printed its answer with `println!`, and nobody read that pipe any more.

**Fix.** It ignores a failed write. No other code of a node uses that macro.

**Test.** `test_a_shim_that_nobody_waits_for_does_not_panic` in `scenarios/commands/test_command_starts.py`.

**Cost.** None.
