# `drain --wait` was silent on what it had cost

**Found by** a newcomer's trial of 0.8.

**How it showed.** It printed nothing after its deadline had cut a command short. If the host died, it left out a lost lease whose session was deleted at once.

**Cause.** It looked only for leases that had lost writes, by their causes, and a deleted session keeps none.

**Fix.** It reads the survey of each lease that the drain has paused, and lists those that had processes. It still exits 0 then, since the host is empty and every write is saved. Once the host is gone, it names a deleted session's lease as presumably lost.

**What failed.** We first took the cause from the leader's list of recent endings. The test failed three times in four, since that list is filled in the background.

**Test.** `scenarios/nodes/test_cut_drains.py`, and `test_a_waiting_drain_names_a_lost_lease_of_a_deleted_session`.

**Cost.** One `show-lease` for each lease that a drain pauses.
