# A second winner is refused once the first has deleted a large directory

**Found by** the tester of [the rule that brought it](../merges-at-second-hand.md).

**How it showed.** One fork deleted 6,000 of its parent's files, left one in `/tmp`, and was merged into the root. Its sibling's merge was then `invalid`. Release 0.8 applies it.

**Cause.** Each doubtful removal is recorded as a glob of its own, and a link holds only so many.

**Fix.** At first a directory that the result lacks stood for its files, but files in directories that remain could still overflow the link. Now [it names none of them](../merges-that-cannot-tell.md).

**Test.** `test_a_second_winner_merges_after_a_large_removal`, and `a_second_winner_merges_however_many_files_the_first_removed`.

**Cost.** None.
