# A push did not list a tracked file that a child had left behind

**Found by** reading, when the rule against [lost moves at second hand](../merges-at-second-hand.md) was made.

**How it showed.** A child stopped tracking a file, which stayed behind under a glob such as `*.c`. When its parent was merged, the file neither came nor was listed. The same held for a former work tree in `/tmp`.

**Cause.** Such a glob cannot tell that file from one that the child deleted, so it covers nothing that an ancestor tracks.

**Fix.** A doubtful removal that one of those globs matches is listed in `left_behind`, and `--take-source` brings it.

**Test.** `a_tracked_file_that_a_child_left_behind_is_listed_by_each_push_until_it_is_asked_for`, and `test_a_pull_keeps_a_former_work_tree_that_stayed_behind`.

**Cost.** A file that the child did delete is listed too, if such a glob matches it.
