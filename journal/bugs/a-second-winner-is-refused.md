# A second winner is refused once the first has deleted a large directory

**Found by** the tester of [the rule that brought it](../merges-at-second-hand.md).

**How it showed.** One fork deleted 6,000 of its parent's files, left one in `/tmp`, and was merged into the root. Its sibling's merge was then `invalid`. Release 0.8 applies it.

**Cause.** Each doubtful removal is recorded as a glob of its own, and a link holds only so many.

**Fix.** A directory that the result lacks stands for its files. Files in directories that remain are still named one by one.

**Test.** `test_a_second_winner_merges_after_a_large_removal`.

**Cost.** None.
