# A tracked edit stayed behind if `.git` was a symlink

**Found by** a tester of 0.8.

**How it showed.** A committed edit of a file that also matched an ignore rule was called an output. The branch moved and the file kept its old bytes.

**Cause.** `read_checkout` followed a `gitdir:` file but no symlink, so the directory had ignore rules and no index.

**Fix.** A symlink's target is followed as such a file's is.

**Test.** `a_work_tree_whose_git_is_a_symlink_tracks_its_files`.

**Cost.** One more inode is read for each work tree.
