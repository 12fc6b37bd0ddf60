# A host confirmed again a position that the log had lost

**Found by** a tester, from the list of known bugs.

**How it showed.** A store lost a crashed server's last slots, their spares and the record of the log's end. The host lived on. `sync` and `pause` then answered position 2, and `fork` gave position 1.

**Cause.** A host with nothing to save answers from memory. Nobody compared its answer with the log, and neither a confirmation nor a release carried a position.

**Fix.** Both carry one now, and the leader compares those and every flush's answer with the session's head. If the host is ahead the call is `corrupt`, and says that the log has gone back. Such a lease is never released as wholly saved. A confirmation is `invalid` instead, as an append is: we first made it `corrupt`, which a host retries, and the `fsync` hung.

**Test.** `test_a_host_that_is_ahead_of_the_log_says_so`.

**Cost.** One more read of the session's row in each flush, which is in memory. The loss itself is still outside the promises.
