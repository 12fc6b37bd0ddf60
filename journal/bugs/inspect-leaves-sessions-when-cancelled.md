# Samples that were cancelled as they started stayed mounted

**Found by** the independent test of clients.

**How it showed.** Four of four were left.

**Cause.** Under anyio, a cancellation also cancels each wait of the clean-up.

**Fix.** The clean-up is shielded, and so is the call that makes the session.

**Cost.** None.

**Test.** `test_cancelled_samples_leave_no_sessions` in `scenarios/adapters/test_inspect_sandboxes.py`.
