# The preset emptied a scratch directory that it said it had kept

**Found by** the seeded merges of the independent test of the core, in two of 917 that applied.

**How it showed.** The source put a file in place of `~/.cache`, and the target changed that directory's mode. `left_behind` had the directory, and all that was in it was gone.

**Cause.** A scratch directory is a unit without what is in it, so the removals below it merged by themselves. But a path at which the source has a file [is always listed](file-in-place-of-repository-is-not-recorded.md).

**Fix.** Such a conflict contests all that is below it.

**What is left.** In the other story a `--take-source` named a directory inside the one that stayed. It is removed, as the caller asked and as `decided` says, but `left_behind` still has the outer one. Leaving that out would undo the fix above, and a record cannot name a directory without what is in it. The independent test of the fix also found that a repository right in the directory is still removed, since it merges as usual and is in no unit. No fix of that was tried.

**Since 0.8,** with [zones](../merge-zones.md), a glob takes nothing from below a file that stays behind, and the story with the repository is a conflict.

**Tests.** `scenarios/merges/test_replaced_directories.py` has all three.

**Cost.** None was measured.
