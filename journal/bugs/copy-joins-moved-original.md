# A copy of a local cluster joins an original that was moved (open)

**Found by** a review of [the fix that it gets round](copy-of-cluster-joins-it-on-the-bucket.md).

**How it showed.** A stopped cluster on the user's bucket was copied, then moved and started. The copy started too, and its `delete` deleted the original's session.

**Cause.** The copy looks for its original only at the recorded place. Any two clusters with one `--store` and the same keys are one cluster.

**Fix.** None holds. I built one in which `cluster up` reads the roster from the bucket, and refuses if a member takes the copy's token. It passed this case, and broke the restore of a backup: the store's keys, region and authority are saved as the nodes' environment, and the command does not have them. Ignoring that error would have made a guard that works only sometimes, so it was dropped. The look belongs in the copy's first server, which would have to be told that it is a copy.

**Test.** `test_a_copy_does_not_join_an_original_that_runs_elsewhere` in `scenarios/test_moved_clusters.py` is the expected failure.

**Cost.** None.
