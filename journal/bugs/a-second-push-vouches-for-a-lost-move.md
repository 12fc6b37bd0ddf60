# A second push vouches for a removal, and the pull deletes the file

**Found by** the tester of [the rules for pulls](../merges-at-second-hand.md).

**How it showed.** A child moved its parent's file to `/tmp`, and was merged into the root, where the file stayed behind. The parent was merged into the root twice, and then pulled. Neither side had the file afterwards. With one push it is a conflict.

**Cause.** `Table::changes_since_leftovers` takes its candidates only from the usual ancestor, which in the second push is the parent at the first. The second link thus excludes nothing, and supersedes the first.

**Fix.** The candidates are all that the source has changed since any older ancestor. [The design](../merges-at-second-hand.md#what-a-tester-then-found) also has a second way round, after a collection.

**Test.** `test_a_second_push_vouches_for_no_removal`, `test_a_push_vouches_for_no_removal_after_its_target_is_collected`, and the law, which now pushes up to twice.

**Cost.** Two lookups for each of those paths.
