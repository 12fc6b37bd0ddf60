# The preset gave a ref to a stash that git had pruned

Found by `checker.merge_twin`, in seeds 211 and 381 of its first 540. A side ran `git gc --prune=now` in
mid-rebase and then lost the merge by a policy. The merge saved the rebase's automatic stash under
`refs/merged`, and `git fsck` failed.

## Cause

Git 2.47 repacks without regard to an automatic stash, so it drops blobs that only the stash needs. On a plain
disk, `git rebase --abort` then leaves the same broken repository. The merge turned that hidden damage into a
ref.

## Fix

Such a stash is saved only while its commit is loose and no pack has been written since. Otherwise the merge is
a conflict at `HEAD`.

## Test

`an_automatic_stash_that_git_may_have_pruned_gets_no_ref` in `crates/cli/tests/merge_code/whole.rs`.

## Cost

The conflict comes after any `git gc` or fetch in mid-rebase, also if nothing was pruned.

## The comparison

Against 9e01e68, 18 of its first 40 seeds fail. Of the first 540 on the mended preset, nine did. Two were this
bug. In two more, git broke its own repository in the same way with no merge at fault, so no side now prunes
while it holds such a stash. The other five were the comparison's mistake: after an exclusion had kept a stash
or a work tree from being dropped, it took those commits for the target's new work. One of them showed that such
a work tree was listed as kept although it went, which is mended too.
