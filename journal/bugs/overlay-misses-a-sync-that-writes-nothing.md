# An `fsync` that wrote nothing shut no gate on an overlay

**Found by** a tester of 0.8.

**How it showed.** A program wrote a result, removed an inherited file, called `fsync` on that, and printed a line. The host's death then lost the result and the removal. The manual excepted a narrower case.

**Cause.** The host heard of sync calls only by the sectors that they wrote, and overlayfs answers an `fsync` of a lower inode by itself.

**Fix.** The host counts the calls themselves, and the exception is gone. [The design](../overlay-unmarked-calls.md) has the options.

**Test.** `test_a_sync_call_that_writes_nothing_saves_all_before_it` and `test_a_neighbours_sync_calls_hold_no_output` in `scenarios/overlay/test_unmarked_calls.py`.

**Cost.** Every system call on a machine whose host has had an overlay takes about 60 ns more.
