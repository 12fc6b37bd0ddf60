# A pull deleted a file that a child had moved into a zone

**Found by** a tester of 0.8.

**How it showed.** A child moved its parent's new file to `/tmp`, or removed the `.git` of its parent's clone there, and was merged into the root. The parent's pull then deleted those files, with exit 0 and no word.

**Cause.** The root never had the old names, so no conflict arose and the link could not record them. Their removal then counted as merged.

**Fix.** Behind such a link, a removal that does not also hold against the earlier ancestor is a conflict. A tester got round the first form of that by merging the parent into the root first, so such a merge's link now names the files that did not come (`a_push_does_not_vouch_for_a_move_that_stayed_behind`). [The design](../merges-at-second-hand.md) has the options.

**Test.** `a_move_that_stayed_behind_is_a_conflict_for_the_files_owner`, `a_former_work_tree_that_stayed_behind_is_a_conflict_for_its_owner`, the law `a_pull_takes_no_file_that_a_descendant_has_kept`, and `test_a_move_that_stayed_behind_conflicts_after_its_mover_is_collected`.

**Cost.** A file that the child really deleted conflicts in that pull too. In the law's stories, 13% of pulls conflict where 4% did.
