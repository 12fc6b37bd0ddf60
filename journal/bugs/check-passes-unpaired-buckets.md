# `check` said intact of a store that no server could open

**Found by** the independent test of operators' tools.

**How it showed.** A cluster with `--log-store` lost the empty object under `cluster/marks/`. `check` said intact, and then no server started.

**Cause.** Of what a server requires at its start, the check asked only for the roster.

**Fix.** It calls the same function as a starting server to test that the two buckets are a pair, and gives its remedy.

**Test.** `test_check_finds_what_would_keep_two_buckets_from_opening` in `scenarios/stores/test_check_lists.py`.

**Cost.** Three more reads in a check, with `--log-store`.
