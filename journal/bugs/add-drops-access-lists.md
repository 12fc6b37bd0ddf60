# `ADD` drops an archive's access lists

**Found by** the fix of [its other xattrs](add-archive-drops-capabilities.md), which left it. It is open.

**How it shows.** A member of an archive has `system.posix_acl_access`. The build succeeds, and the file has no xattr, although a workspace can hold that one.

**Cause.** GNU tar is asked only for capabilities and `user` xattrs.

**Not tried.** Asking it for the others too, and refusing an archive whose xattrs a step may not set.

**Test.** `test_add_keeps_an_archives_access_list` in `scenarios/builds/test_unfaithful_results.py` is an expected failure.
