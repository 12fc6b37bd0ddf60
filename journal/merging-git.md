# Merging a git directory by rule

What this says of build outputs is outdated by [merge-without-guessing](merge-without-guessing.md).

## The problem

The first preset knew one checkout, loose and packed refs, and a list of names to exclude. Whatever
else conflicted in `.git` went to one side. Scripts of real git work showed what that costs:

| work | what a clean merge left |
|---|---|
| a commit that adds `testdata/sample.o` | the commit without the file, so the next `commit -a` deleted it |
| a commit in a linked work tree, or in a reftable | one side's branch with the other's index |
| a shallow fetch on each side | one side's `shallow`, and a repository that failed `git fsck` |
| two edits of a file marked `merge=binary` | a line merge that git refuses |

These have one cause: the default for an unknown file was to pick a side. It is now a conflict, and
`git/layout.rs` lists what is known.

## Exclusion by name

An exclusion is stored as globs in the merge's link, and a path that matches keeps its earlier
ancestor. Three ways to spare tracked files were weighed on paper.

| option | why not |
|---|---|
| Exclude by name unless tracked, and store the same globs | The link would claim that a merged path was not merged. If the source then reverts it, it equals the older ancestor and the revert is silently lost. |
| Store the excluded paths | A link has no bound, and the collector compares policies to join links. |
| **Exclude nothing** (chosen) | Outputs arrive dated old, and the target wins a conflict in an untracked one. A merge moves more keys, but no data. |

Links of stored format 1 that name the preset still stand for the old list.

## Decisions that were not obvious

- **`shallow` does not merge against the ancestor.** A side drops a line when it fetches the parents,
  and also when it prunes the commit. The first must win and the second must not, so the merge looks
  for the commit among that side's objects.
- **The index merges by entry, but only for staged work.** The first version staged the losing side's
  commits too, as `git merge --squash` does. The documented `git merge -s ours` then refused to start.
- **An unfinished command in the source is a conflict,** even if the target is idle. It used to be
  carried over. But `git merge --abort` does not refresh the index, and failed on files that the merge
  had dated anew, and `git rebase --abort` would wipe the target's uncommitted edits.
- **Reftables are not read.** One side's changes merge, and two sides' are a conflict.
- **Globs choose a leader instead of overruling single files.** `--keep-target '*'` used to give the
  target's index to the source's commit.
- **The index is read with `gix-index`, after its caches are cut off.** That library recurses once for
  each level of the cached tree, and an agent can write an index that nests a million deep.

A second reading with other samples found two more: `merge.default` and `core.attributesFile` also
mark files binary, and one side's `assume-unchanged` hid the other's edit. Both are conflicts now.

## Checking

`crates/cli/tests/merge_random` draws four steps for each side from 44 (git, make, Python, npm and
pip) in nine kinds of repository, merges, works on, and merges again in either direction. It compares
refs, reachable commits, stashes, settings, index entries and installed files with a three-way rule,
`git status` with that of a fresh index, and an incremental build with a clean one.

With `FORKLOG_MERGE_SEEDS` at `100..199`, `200..299` and `300..399`, 355 merges applied and passed, and
152 were refused, 96 of them at `HEAD`. Earlier runs found one fault of the merge, a stale output that
was neither ignored nor compiled, and two of the test's own rule.
