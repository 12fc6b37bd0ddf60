# A killed `cluster up` left a node that no command could find

**Found by** the third independent test of the operator's tools.

**How it showed.** `cluster up` was killed just as it started a server. `cluster down` then succeeded and left that server running, and the next `up` found its port in use.

**Cause.** A node was started first, and its record was written and synced afterwards.

**Fix.** The new process waits between `fork` and `exec` until its record is in place, and ends if its parent goes first.

**What was rejected.** Having each node write its own record would leave a moment in which `down` finds none. Searching `/proc` by command line could take another cluster's node after a rename.

**Test.** `scenarios/nodes/test_killed_starts.py`, where `strace` kills the command at the record's rename.

**Cost.** A node starts one sync of a small file later.
