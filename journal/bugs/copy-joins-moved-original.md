# A copy of a local cluster joins an original that was moved

**Found by** a review of [the fix that it gets round](copy-of-cluster-joins-it-on-the-bucket.md).

**How it showed.** A stopped cluster on the user's bucket was copied, then moved and started. The copy started too, and its `delete` deleted the original's session.

**Cause.** The copy looks for its original only at the recorded place. Any two clusters with one `--store` and the same keys are one cluster.

**Fix.** The original is no longer looked for. A directory that has a `--store`, and whose inode is not the one in which its layout was saved, starts no node until `cluster up --adopt` says that the original is gone. That covers a copy that is put at the original's own path too. A move within one filesystem keeps the inode and needs nothing.

**What failed.** I first built a fix in which `cluster up` reads the roster from the bucket, and refuses if a member takes the copy's token. It passed this case, and broke the restore of a backup: the store's keys, region and authority are saved as the nodes' environment, and the command does not have them. Ignoring that error would have made a guard that works only sometimes, so it was dropped. The look belongs in the copy's first server, which would have to be told that it is a copy.

**What is left.** A clone of the whole disk keeps path and inode, so on another machine it joins its original. Nothing in the directory differs, and its nodes are then further nodes of that cluster. To that machine the clone is the same as the original after its disk was moved there, or its virtual machine was migrated, and those must start. Only asking the bucket for living members could tell them apart, and only while the original runs. So no fix is possible for an original that is stopped. For one that runs, the attempt above is all that was tried.

**Tests.** `test_a_copy_does_not_join_an_original_that_runs_elsewhere` and `test_a_copy_at_its_originals_path_starts_only_once_it_is_adopted` in `scenarios/nodes/test_moved_clusters.py`.

**Cost.** A restore of such a directory, or a move to another filesystem, needs `--adopt` once.
