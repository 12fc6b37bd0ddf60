# `cluster down`, `restart` and `up --hosts` killed a host that was saving

**Found by** the third independent test of operators' tools.

**How it showed.** Behind a store of 1 MB/s, each command killed a host in mid-upload after 30 s and exited 0. The last two printed nothing.

**Cause.** The host was given a fixed time to stop, although `--timeout` is not meant to bound work that is making progress.

**Fix.** A host is killed only once its uploads have stood still for the timeout. All three commands then warn of it.

**Test.** `test_a_host_that_is_saving_is_not_killed` and `test_a_host_that_had_to_be_killed_is_named` in `scenarios/outcomes/test_slow_stores.py`.

**Cost.** These commands last as long as the backlog does.
