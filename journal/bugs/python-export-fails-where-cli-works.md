# Python's `export` failed on trees that the command line copies

**Found by** a later independent test of clients.

**How it showed.** A `user.` xattr of 10 KB raised `ENOSPC`, and a path of 5,000 bytes `ENAMETOOLONG`, each part way through. A destination that was a symlink got the top's time and owner itself.

**Cause.** Every error of `setxattr` was raised, each file was named by its whole path, and the destination was not resolved.

**Fix.** A `user.` xattr with no room is left out and counted. Each member's parent is opened step by step with no symlink followed, which also takes the place of tarfile's filter, and a long path goes through that descriptor in `/proc`. A name that is taken is refused. The destination is resolved first.

**Test.** `scenarios/clients/test_python_exports.py`.

**Cost.** Two opens for each step of each path. Where there is no `/proc`, as on macOS, a path past the system's limit still fails. Where case is ignored, two names that differ only in it are now refused, where one replaced the other.
