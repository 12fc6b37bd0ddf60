# `COPY` failed on a hard link to a file that it had replaced

**Found by** the independent test of operators' tools.

**How it showed.** Through a symlink in the destination, one file of a directory replaced another that had a second name. The step failed with a missing inode.

**Cause.** The second name was linked to the first copy, which had gone with its only name.

**Fix.** Such a file is copied again. By reading, the data of a replaced file could also be written after its inode had gone, and is now dropped.

**Test.** The form "link to a replaced file" in `scenarios/builds/test_like_buildkit.py`.

**Cost.** One lookup for each extent.
