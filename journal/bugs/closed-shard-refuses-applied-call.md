# A shard that was closed for a moment refused a call that it had applied

**Found by** a later independent test of the core.

**How it showed.** A proxy lost the reply to the write of a fork's slot, and answered two reads of the log with 405. `fork` exited with `invalid`, although its children existed.

**Cause.** A shard that does not open gave the store's own error to its clients. The fix for [one 405](one-405-ends-lease.md) had covered only hosts.

**Fix.** Clients hear `unavailable` too, with the cause in the message, unless the shard is damaged or does not exist.

**What is left.** The repeat of a call that applied hears `corrupt` if its shard has been damaged since. No fix is possible, since only that shard's log says whether the call applied. Had the damaged slot held another call, the store would now look the same. `unavailable` would only hide the damage behind a timeout.

**Tests.** `the_stores_refusal_of_a_shards_log_is_not_passed_off_as_that_of_a_call` in `crates/control/server/tests/sessions/damaged_replies.rs`, and `test_a_call_that_applied_is_not_refused` in `scenarios/stores/test_odd_store_replies.py`.

**Cost.** While the store denies a server's keys, a call to a shard that it has yet to open waits for its timeout, where it used to be `denied` at once.
