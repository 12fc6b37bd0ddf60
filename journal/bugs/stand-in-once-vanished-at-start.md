# A local cluster's stand-in once vanished as the cluster started

**Open, and not explained.**

**Found by** a whole run of the tests, on a machine whose load was over 200 and where other clusters were being killed on purpose.

**How it showed.** In `test_a_renamed_cluster_ends_no_mount_of_its_successor`, `cluster up` of the restored backup failed. The stand-in had answered as ready, and `init --adopt` had used it. The server then found its port closed until it gave up.

**What was tried.** The stand-in's loop of accepts has no way out, and the kernel's log, which may have wrapped, had no crash. The test passed 43 more times under load. Its directory, with the stand-in's log, had gone with the test. A kill from outside is possible, but nothing shows it.

**A second search** read every place in the program and its tests that sends a signal, and ran the test 40 more times at a load of about 200. None failed.

- A panic, as for want of a thread, would not end the debug build that the tests run.
- The cluster's own commands use a process's start time and a pidfd, and the scenes' clean-up holds its groups by more than their ids.
- A shim kills a command's processes by the ids that it has just read from their cgroup, and a few tests kill helpers by ids that they have just listed. One that has exited in between could have left its id to another, since that machine has only 32,768. That takes a coincidence within milliseconds, and nothing shows it.

**What the next one will leave.** If its stand-in has ended, `cluster up` now gives the end of that node's log, which tells a `SIGTERM` from a kill. It used to give only the server's complaint.

**Test.** None, since it did not repeat.
