# `cluster up --runtime` dropped the hosts' other flags

**Found by** the independent test of operators' tools.

**How it showed.** A cluster with `--host-arg=--hide=DIR` was brought up again with `--runtime runc`, and a sandboxed command then read that directory. `--allow-registry` dropped the servers' flags in the same way.

**Cause.** Each of the two began a new list of flags, which replaced the stored one.

**Fix.** Each now replaces only its own entries, which for `--runtime` include `--container-network`. An explicit `--host-arg` or `--server-arg` still replaces its whole list, since nothing else could remove a flag. The help says so, and `up` names each flag that is gone.

**Test.** `test_a_runtime_or_a_registry_replaces_only_itself` in `scenarios/nodes/test_remembered_settings.py`.

**Cost.** One existing test had used `--runtime` to drop a flag, and now gives a whole list.
