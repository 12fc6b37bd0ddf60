# An import stored a torn file that a program wrote through a mapping

**Found by** the independent test of operators' tools.

**How it showed.** A program stamped the first and then the last page of a file with one counter. The import exited 0, and its base had two stamps that the file never had together.

**Cause.** A change was told by the file's size and times, and a write to a page that is already dirty moves none of them.

**Fix.** Each file is read twice, the second time after all of the first, and the import fails if the two differ. Only a writer that puts the earlier bytes back between the reads can pass.

**What was rejected.** A read lease tells whether anyone has the file open for writing, but needs its owner, and holds up the programs that open it. Writing its dirty pages back makes the next write move its time, but not on tmpfs.

**Test.** `test_a_file_that_is_written_through_a_mapping_is_never_torn` in `scenarios/transfers/test_refused_imports.py`.

**Cost.** A second read of every file, and two more hashes of those with over 4 MiB or with holes. A file that is larger than memory is read from its disk twice.
