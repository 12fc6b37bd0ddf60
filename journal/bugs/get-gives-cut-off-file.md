# `get` gave a rewritten file, cut to its old size

**Found by** the third independent test of clients.

**How it showed.** A file that was rewritten with `short` and `a much longer result` in turn was read as `a much` in 26 of 18,600 calls. With a rewrite between two pieces it happened every time.

**Cause.** The size came from `fstat`, and nothing tied it to the bytes. So a longer rewrite passed for an append.

**Fix.** The first call reads the last 16 MiB, and the read that meets the end of the file gives the size. Pieces must match what it saw.

**What is left.** A longer rewrite of a larger file still passes if it changes only bytes that lie between the pieces fetched so far and the last 16 MiB. Reading the whole file first would close that, but the first answer would then wait for all of a cold or sparse file, before a client can apply its `limit`. A count of overwrites for each open file, kept by the mount, would be exact, and was not built. It has an expected failure.

**Test.** `scenarios/test_get_versions.py`.

**Cost.** The last 16 MiB of a file are read three times, where it was twice, and are fetched before the first answer.
