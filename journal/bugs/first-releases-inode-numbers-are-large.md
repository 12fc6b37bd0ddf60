# Files of 0.1.0 have large inode numbers (open)

**Found by** our own review of [inode numbers](../inode-numbers.md#version-1).

**How it showed.** A file that 0.1.0 made in a session shows a number above 2^52, which gives a 32-bit program `EOVERFLOW`.

**Why no fix is possible.** It would break another promise, that a file keeps its number through forks and resumes. Releases since 0.1.0 have shown exactly these numbers, at positions that are saved, in mounts that an upgrade keeps, and in git indexes, which hold their low 32 bits. A number cannot both stay above 2^52 and fit in 32 bits, and of two files that share one, neither may change. `cli/old_stores` compares the numbers at every position with those recorded.

Even without that promise, no function of the id could do. A tree can hold any two of more than 2^32 ids, so some pair would share a number, and programs take that for a hard link. A table would have to be written into every old tree at its first resume. No code was written.

A copy of such a file has a small number.

**Test.** `test_the_first_releases_files_have_small_inode_numbers` in `scenarios/stores/test_old_releases.py` is the expected failure.
