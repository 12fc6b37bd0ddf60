# An ended lease made other sessions' files stale

**Found by** a tester of 0.8.

**How it showed.** A trial renamed a directory of its image, was forked, and ended. Unrelated sessions on that host then got `ESTALE` from `sed -i` and `cat` for files of that directory, as their commands' own outcomes.

**Cause.** The fork's delta showed the directory's unchanged files as the base's own nodes, so the kernel kept a name for them below the delta. Overlayfs took that name for a copy's origin, and FUSE looked it up again after the delta had gone.

**Fix.** A delta has a node of its own for everything that it shows, with all of that file's names. Answering for dead deltas was rejected, since a host would have had to keep each one for ever.

**Test.** `test_a_fork_that_moved_a_directory_leaves_no_stale_name` in `scenarios/overlay/test_neighbours.py`.

**Cost.** The files of a moved directory share their cached pages only among the leases that start from the same state, and making its delta reads each of their inodes.
