# A sandbox that is made of a snapshot gets its source's network

**Found by** a tester of 0.8.

**How it showed.** A sandbox with no internet was snapshotted. A new one of that snapshot, which asked for nothing, had only `lo` in a cluster whose default is `out`.

**Cause,** by reading. The front leaves the network unset, which in a spawn means the parent's.

**Open.** No fix has been tried. The front would have to name the default, but no call tells it what that is, and a spawn cannot unset a limit.

**Test.** `test_a_snapshots_sandbox_gets_the_default_network` is an expected failure.
