# A copy of a local cluster on the user's bucket took over its original

**Found by** the third independent test of operators' tools.

**How it showed.** The manual calls a copied directory another cluster. With `--store`, its `cluster up` pushed the original's nodes out, and its `delete` deleted the original's sessions.

**Cause.** The bucket is not copied with the directory, and the copy's nodes had the same names and keys.

**Fix.** `cluster up` refuses a copy while the directory that it was copied from still names the same store. Once that is gone, the copy is a backup and starts. A refused copy still gets another address in its `url` file: the finder's script showed that its `delete` otherwise reached the original.

**What it does not see.** A copy on another machine, or an original that has itself been moved, is like any two clusters that are given one `--store`.

**Test.** `test_a_copy_does_not_join_its_original_on_the_users_bucket` in `scenarios/nodes/test_moved_clusters.py`.

**Cost.** None.
