# A sandbox that is made of a snapshot gets its source's network

**Found by** a tester of 0.8.

**How it showed.** A sandbox with no internet was snapshotted. A new one of that snapshot, which asked for nothing, had only `lo` in a cluster whose default is `out`.

**Cause,** by reading. The front leaves the network unset, which in a spawn means the parent's.

**Fix.** `show` gives a session's `default_network`, and the front names that in the spawn. It is the default that the family recorded when it was made, so siblings never differ.

**Test.** `test_a_snapshots_sandbox_gets_the_default_network`.

**Cost.** None.
