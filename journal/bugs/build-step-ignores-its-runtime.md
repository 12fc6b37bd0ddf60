# A step that ran under gVisor was used again under runc

**Found by** a tester of 0.8.

**How it showed.** gVisor kept a FIFO out of a step's files, and a build with `--runtime runc` took that step from the cache.

**Cause.** The runtime was no part of a step's key.

**Fix.** It is, and a build settles its default runtime as it does its network.

**Test.** `test_a_step_is_cached_for_one_runtime`.

**Cost.** Every `RUN` misses the cache once after the upgrade.
