# Any `AWS_*` variable erased a local cluster's keys

**Found by** the independent test of operators' tools.

**How it showed.** `cluster up` from a shell with only `AWS_PAGER` failed for want of keys, and so did every later one.

**Cause.** The saved variables were replaced as a whole.

**Fix.** Each variable replaces only itself, and an empty one removes it. The two keys and the session token are replaced together, and only if both keys are given.

**Test.** `test_cluster_up_keeps_its_saved_keys` and `test_new_keys_replace_a_saved_session_token` in `scenarios/nodes/test_remembered_settings.py`.

**Cost.** None.
