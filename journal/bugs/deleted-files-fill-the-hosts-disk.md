# Files that overlays had deleted filled the host's disk

**Found by** a tester of 0.9.

**How it showed.** Eight leases each wrote 200 MB, synced it and deleted it. The host's disk of 1,500 MiB filled, and a neighbour that wrote two bytes was `fenced`.

**Cause.** A lease's disk is a sparse file, which only grew.

**Fix.** Every few seconds a lease compares that file's blocks with those that its disk uses, and trims the disk once 64 MiB more are wasted. Each call covers at most a quarter of the free room, since ext4 withholds what it is trimming from writers.

**Rejected.** The mount option `discard` would have each deletion wait for the host's disk.

**Test.** `test_a_deleted_file_gives_the_host_its_room_back`.

**Cost.** One more descriptor for each lease on an overlay.
