# `cluster down --purge` ignored `--url`

**Found by** a tester of 0.9.

**How it showed.** It wiped this machine's default cluster. With `FORKLOG_AUTHORITY` exported, `--cluster TRIAL token --retire-keys` dropped the production authority's keys.

**Cause.** Neither command looked at the flag that named the cluster.

**Fix.** The local verbs refuse a URL that outranks the directory and is not that cluster's. A directory that outranks the authority is used in its place.

**Test.** `test_a_purge_that_names_another_cluster_spares_the_local_one`, `test_a_typed_cluster_beats_an_exported_authority`.

**Cost.** None.
