# Several `init`s all said that they had made the cluster

**Cause.** A refused write of the roster may be due to a rival, or to an earlier copy of the same write. `init` took every refusal for the second.

**Fix.** It says so only if an earlier attempt ended in doubt, and the stored roster has its own settings. Otherwise the cluster "exists already". Two can now both claim it only after an error of the store, and then the settings of both hold.

**Test.** `test_one_of_several_inits_makes_the_cluster` in `scenarios/stores/test_repeated_starts.py`.
