# A second push vouches for a removal, and the pull deletes the file

**Found by** the tester of [the rules for pulls](../merges-at-second-hand.md).

**How it showed.** A child moved its parent's file to `/tmp`, and was merged into the root, where the file stayed behind. The parent was merged into the root twice, and then pulled. Neither side had the file afterwards. With one push it is a conflict.

**Cause,** by reading. `Table::changes_since_leftovers` takes its candidates only from the usual ancestor, which in the second push is the parent at the first. The second link thus excludes nothing, and supersedes the first.

**Open.** No fix has been tried. Candidates could come from every class that the search met. The law of pulls should also push the owner itself, several times.

**Test.** `test_a_second_push_vouches_for_no_removal` is an expected failure.
