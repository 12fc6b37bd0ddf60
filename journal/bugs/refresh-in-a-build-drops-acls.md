# A build's refresh of git's index dropped ACLs

**Found by** a tester of 0.8.

**How it showed.** After `--refresh-git-index`, a user whom an ACL let read `.git/config` was refused.

**Cause.** The step made a new inode for each file that it changed.

**Fix.** It replaces the bytes in the same inode, which keeps attributes and hard links.

**Test.** `test_a_refresh_keeps_the_acls_of_gits_files`.

**Cost.** None.
