# An export fails when its parent is collected

**Found by** a tester of 0.8.

**How it showed.** A fork's `export` was paused while its parent was deleted and collected. It exited 5 with "was compacted during the read".

**Cause,** by reading. Nothing holds the tree that `Client::open_files` reads, and the export does not begin again. By reading, a failure while it writes leaves files of zeros.

**Fix.** If the same position has another root when a read fails, `export` starts again there, up to eight times. An export that cannot read its data first removes the names that it has made, and nothing else.

**What failed on the way.** Our first two tests passed without the fix. The collector stores a new root only for a fork whose tail lies in the deleted parent.

**Test.** `scenarios/transfers/test_exports_beside_collection.py`.

**Cost.** Such an export writes its files twice. An export by HTTP still ends as `unavailable`, and its caller repeats it.
