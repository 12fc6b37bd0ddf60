# `check` passed a store that had lost its record of addresses

**Found by** the independent test of operators' tools.

**How it showed.** With `cluster/addresses` lost or damaged, `check` exited 0. The server then did not restart.

**Cause.** The object was new, and `check` did not read it.

**Fix.** It reads the record in each bucket, and reports one that lacks this server's address, with the remedy.

**Test.** `test_check_needs_the_record_of_the_stores_address` in `scenarios/stores/test_check_lists.py`.

**Cost.** One read for each bucket.
