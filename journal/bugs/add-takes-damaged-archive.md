# `ADD` took a damaged archive

**Found by** the independent test of operators' tools.

**How it showed.** A `.tar.gz` with one wrong byte built, with a wrong file. Half of a `.tar.bz2` built under busybox, with half of its files.

**Cause.** The decoder wrote into a pipe, so its status was dropped.

**Fix.** It now writes a file, [which the server unpacks](add-drops-access-lists.md), and its failure is the step's. Only gzip's warning of bytes after the end is passed over.

**What failed.** A cut archive of a few KB was then still copied as a file, which the independent test of the fix found. Busybox's decoder fails before it writes anything, and no member looked like no archive. The decoder must now succeed either way.

**What is left.** A plain archive that ends exactly between two members is taken, as Go's reader takes it.

**Test.** `test_add_refuses_a_damaged_archive_but_not_a_trailer` in `scenarios/builds/test_unfaithful_results.py`.

**Cost.** A compressed file that is no archive is decoded once. A damaged one is refused, where Docker copies it.
