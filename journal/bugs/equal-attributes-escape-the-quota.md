# Equal attributes escaped an overlay's quota

**Found by** a tester of 0.8.

**How it showed.** With a quota of 16 MiB, a session grew by 300 MiB.

**Cause.** The size of the lease's disk is its quota, but ext4 stores equal values once, and a session stores each.

**Fix.** The disk is mounted with `nombcache`, so each value takes its own room and the call gives `ENOSPC`. The first fix counted the attributes' bytes in the scan, and ended the lease past its quota. A second tester showed that a failing program could void its score in that way.

**Test.** `test_equal_attributes_count_against_the_quota` in `scenarios/overlay/test_attributes.py`.

**Cost.** None measured.
