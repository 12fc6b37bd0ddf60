# Equal attributes escaped an overlay's quota

**Found by** a tester of 0.8.

**How it showed.** With a quota of 16 MiB, a session grew by 300 MiB.

**Cause.** The size of the lease's disk is its quota, but ext4 stores equal values once, and a session stores each.

**Fix.** The scan counts the bytes of all attributes before it spools them, and the lease ends once they alone pass its quota. Nothing can refuse the call itself. Without `ea_inode`, an inherited file with a large attribute could not be changed.

**Test.** `test_equal_attributes_count_against_the_quota` in `scenarios/overlay/test_attributes.py`.

**Cost.** A session can still grow by twice its quota.
