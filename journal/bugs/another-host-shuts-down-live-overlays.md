# A host's start shut down another host's live overlays

**Found by** a tester of 0.8.

**How it showed.** Two hosts ran in containers on one machine, with the same path for their mounts. When the second started, a command on the first got `EIO` and was given that as its own outcome.

**Cause.** A starting host frees the disks of its earlier runs, and knew them only by a hash of that path. No check noticed a disk that was shut down.

**Fix.** A host holds an `flock` on each disk's top directory, and the sweep leaves a locked disk alone. That inode is the one thing that both hosts can reach: the backing file has no name, its lock would live as long as the loop device, and each container has its own `/dev`. The check before each output now also reads an attribute from the disk, which fails once that is shut down.

**Test.** `test_a_host_with_the_same_paths_leaves_live_disks_alone` and `test_no_program_is_blamed_for_a_disk_that_was_shut_down` in `scenarios/overlay/test_neighbours.py`.

**Cost.** A descriptor for each disk, and a system call for each output.
