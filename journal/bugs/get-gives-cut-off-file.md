# `get` gave a rewritten file, cut to its old size

**Found by** the third independent test of clients.

**How it showed.** A file that was rewritten with `short` and `a much longer result` in turn was read as `a much` in 26 of 18,600 calls. With a rewrite between two pieces it happened every time.

**Cause.** The size came from `fstat`, and nothing tied it to the bytes. So a longer rewrite passed for an append.

**The first fix** read the last 16 MiB in the first call, and took the size from the read that met the end. Pieces had to match what it saw. A longer rewrite of a larger file still passed if it changed only bytes between the pieces fetched so far and those 16 MiB.

**Fix.** The mount knows, so `get` asks it. An xattr gives the size together with an *edition*, a random number that the file keeps until any of it is overwritten or cut off. If the file does not have exactly the given bytes at the end, mapped pages are written back and the edition must be the same.

| Option | Why not |
|---|---|
| Read the whole file first | The first answer would wait for all of a cold or sparse file, before a client can apply its `limit`. |
| Count every file's overwrites | It takes memory for files that nobody reads, and a count that starts again after an upgrade can repeat a value. An edition exists only from the question until the kernel forgets the file, and a lost one can only cause a refusal. |
| Take the size from `fstat` | The kernel learns of a truncation after the host, so the old size could be paired with the new edition. |
| Take it from `lseek`, which waits for the file's lock | An `fsync` holds that lock for the whole of an outage. |

**Test.** `scenarios/transfers/test_get_versions.py`.

**Cost.** One more request to the mount for each `get`, and two more if the file has grown. The last 16 MiB are no longer fetched before the first answer. A file that has grown is now also refused if its old bytes were overwritten with the same ones.
