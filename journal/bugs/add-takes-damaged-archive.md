# `ADD` took a damaged archive

**Found by** the independent test of operators' tools.

**How it showed.** A `.tar.gz` with one wrong byte built, with a wrong file. Half of a `.tar.bz2` built under busybox, with half of its files.

**Cause.** The decoder wrote into a pipe, so its status was dropped.

**Fix.** It now writes a file, [which the server unpacks](add-drops-access-lists.md), and its failure is the step's. Only gzip's warning of bytes after the end is passed over.

**What failed.** A cut archive of a few KB was then still copied as a file, which the independent test of the fix found. Busybox's decoder fails before it writes anything, and no member looked like no archive. The decoder must now succeed either way.

**A later fix.** An archive that ended exactly between two members was still taken, as Go's reader takes it. `ADD` now needs the end-of-archive block, which only a layer's digest can make up for (`test_add_refuses_an_archive_that_is_cut_between_members`). So it refuses the rare whole archive that was written without one, which Docker takes.

**Test.** `test_add_refuses_a_damaged_archive_but_not_a_trailer` in `scenarios/builds/test_unfaithful_results.py`.

**Cost.** A compressed file that is no archive is decoded once. A damaged one is refused, where Docker copies it.
