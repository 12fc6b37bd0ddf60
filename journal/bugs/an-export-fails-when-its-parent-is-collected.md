# An export fails when its parent is collected

**Found by** a tester of 0.8.

**How it showed.** A fork's `export` was paused while its parent was deleted and collected. It exited 5 with "was compacted during the read".

**Cause,** by reading. Nothing holds the tree that `Client::open_files` reads, and the export does not begin again. By reading, a failure while it writes leaves files of zeros.

**Open.** No fix has been tried. It could open the same position again and repeat its plan, and remove what it has made if it fails.

**Test.** None yet. It needs a way to hold the export between two of its reads.
