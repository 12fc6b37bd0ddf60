# A merge passes the limit of hard links

**Found by** a tester of 0.8.

**How it showed.** Two forks each gave one file 35,000 more names. Their merge applied, and `export` then failed with "Too many links".

**Cause,** by reading. `place` in the merge's `inodes.rs` joins both sides' names with no bound.

**Fix.** Such a merge is `invalid`, and names the file. Splitting it in two would have broken links that both sides have.

**Test.** `test_a_merge_keeps_the_limit_of_links`.

**Cost.** None.
