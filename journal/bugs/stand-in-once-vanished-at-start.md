# A local cluster's stand-in once vanished as the cluster started

**Open, and not explained.**

**Found by** a whole run of the tests, on a machine whose load was over 200 and where other clusters were being killed on purpose.

**How it showed.** In `test_a_renamed_cluster_ends_no_mount_of_its_successor`, `cluster up` of the restored backup failed. The stand-in had answered as ready, and `init --adopt` had used it. The server then found its port closed until it gave up.

**What was tried.** The stand-in's loop of accepts has no way out, and the kernel's log, which may have wrapped, had no crash. The test passed 43 more times under load. Its directory, with the stand-in's log, had gone with the test. A kill from outside is possible, but nothing shows it.

**Test.** None, since it did not repeat.
