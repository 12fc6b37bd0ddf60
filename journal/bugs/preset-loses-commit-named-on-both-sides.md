# A commit that each side still named ended with no name

Found by the independent test of merges. The source ran `git branch -d feature` after it had been merged, and
the target undid that merge with `git reset --hard`. Each could still reach the commit, and the result could
not.

## Cause

The merge looked only for a deleted ref whose very hash had a second name. A name keeps a whole ancestry, and
a move drops a name as a deletion does.

## Fix

`git/names.rs` has one rule in place of the cases. It lists each side's tips: refs, detached heads, stashes,
and what an unfinished command holds. A tip that a side made and the result lacks is saved. Any other tip that
the result lacks was dropped by the other side. A commit that both sides reached can be lost only if each side
has such a tip, so then the smaller of the two sets is saved.

That alone would leave a ref under `refs/merged/earlier` whenever two sides commit on different branches. So
the merge first follows the parents of up to 512 loose commits, and a tip from which the ref's new value
descends needs no name.

## Test

`a_commit_that_each_side_reaches_by_another_name_keeps_one` in `crates/cli/tests/merge_code/whole.rs`. It
fails with the program of 9e01e68. `commits_on_different_branches_need_no_other_name` guards against needless
refs.

## Cost

It reads loose commits, one after another, when both sides moved different refs. Where the commits are packed
it saves refs that may be needless.

## What was weighed and dropped

Reflogs would also show that a branch only moved forward, and survive a `git gc`. But their messages are free
text, and a bare repository has none.
