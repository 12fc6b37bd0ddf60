# `ADD` dropped an archive's xattrs

**Found by** the independent test of builds against Docker.

**How it showed.** A program with `cap_net_raw=ep` ran with no capability.

**Cause.** `tar` restores none by default.

**Fix.** GNU tar is asked for capabilities and `user` xattrs. With another tar, an archive that has such headers is refused.

**What followed.** That left other xattrs, such as access lists, and [was replaced](add-drops-access-lists.md).

**Test.** `test_add_keeps_an_archives_xattrs_with_any_tar` in `scenarios/builds/test_like_buildkit.py`.

**Cost.** With busybox's tar the archive is read once more, and the image needs `grep`.
