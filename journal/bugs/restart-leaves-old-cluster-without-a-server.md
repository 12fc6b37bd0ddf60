# `cluster restart` left an old cluster without a server

**Found by** the independent test of the fixes to stores.

**How it showed.** A local cluster of 0.6 was running, and the new program restarted its only server. The old one stopped, and the new one refused the store, which had no address on record.

**Cause.** Only `cluster up` adopted an old layout's store. But adopting alone would have been worse: the new server migrates the store, and the old hosts could then never save.

**Fix.** Each node's record has the version of its protocol. `restart` and `up` start no server or host beside a running one of another version, and say so before they stop anything. With none running, `restart` adopts as `up` does.

**Test.** `scenarios/nodes/test_old_local_clusters.py`, which edits a new cluster's records into the old form.

**Cost.** None.
