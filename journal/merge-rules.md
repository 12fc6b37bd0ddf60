# Merge rules: a table of paths

## The problem

A tree is one ordered map keyed by inode, but the rules are about paths. A merge must also leave
link counts, back-links and parents consistent, with no directory cycle, at a cost that follows
the change.

## Options

1. **Merge the map key by key.** Cheapest, and renames of directories would cost one key. But two
   sides that each add `src/new/` make two inodes for one path, `mv p q/` against `mv q p/` makes a
   cycle out of two clean key merges, and an editor's save-by-rename looks like a delete. Each needs
   a repair pass that has to be right on its own. Not built.
2. **Walk both trees from the root.** Simple, but this map has no hash for a directory, so it reads
   everything. Not built.
3. **A table with a row for each path that the source may have changed** (chosen). The map's diff
   and back-links give the rows. Every pass sees only paths, and inodes are assigned last. A set of
   paths cannot hold a cycle, and "every path lies in a directory" is one check. The price is that
   renaming a directory costs a row for everything below it, which the rules ask for anyway.

Rows come from the diff of ancestor and source, not of source and target. The second needs no
ancestor and looked simpler, but a rename/rename conflict is at a path that neither side has, so it
never shows there. It would also make a one-file merge pay for all that the target has done.

Bytes are compared by cutting both files at every extent boundary. Equal slices of equal chunks, and
whole chunks with different hashes, are decided with no read. So edited files are almost never read.

## Hard links

The first idea was a three-way merge of the relation "these two paths are one file". It is not
transitive: if the target breaks the link between `a` and `b` and the source links `c` to both, the
closure carries the target's new `b` into `a`. So bytes are decided first, by path.

The second idea let each path take one side's inode, and made one file of paths that took the same
number. Its test excused pairs that the two sides link through different inodes, on the guess that
those always end with different bytes, and skipped histories with exclusions or several ancestors.
The guess was wrong: with `a` and `b` linked, `cp b x; mv x b; ln b c` against `ln b c` parted `b`
from `c`, which both sides link. A test of every pair also showed that `ln -f a b` missed the other
side's edit of `a`, since only a name that had been free counted as new.

What is built groups paths by their inode on each side and their resulting bytes, and then joins
groups along each side's new links, unless two groups were one file in an ancestor. It reads nothing.
The reference states the rules for every pair of paths, and leaves a pair open only where they
contradict each other, as above, or where the ancestors disagree.

## Git

A list of globs cannot do what `--preset code` promises:

- With "the target wins in `.git`", a source that committed beside a target that only ran
  `git status` gives the source's branch with the target's index. The next `git commit` undoes the
  source's. So `HEAD` and the index come from the side that moved.
- `git gc` turns loose refs into lines of `packed-refs`. By path that is an edit/delete conflict with
  any commit, and a loose ref from one side hides a newer packed one from the other. So refs merge
  by name.
- `git gc --prune` deletes objects that the other side's new commit may need. So objects only add up.

Seventeen scripted pairs of real git work then found five more:

| source | target | what went wrong | rule now |
|---|---|---|---|
| switched to `dev` and committed | switched to `dev` | the source's commit under the target's index, so the next commit undid it | the checked-out branch ends where the checkout's side has it |
| stopped in a merge or rebase | committed | the target was "still merging", and an abort would have moved its branch | those files belong to the checkout |
| deleted packed `old`, made `old/new` | anything | both refs, and `git gc` failed | `packed-refs` is rewritten, and names that nest are refused |
| stashed | stashed | the source's stash was saved, but only its log leads to older ones | a log goes with its ref |
| added an `#include` and built | the same, in another header | `main.d` refused the merge | such a file is known by its first word |

Random merges between four such forks lost a commit in 2 of 24 runs. A fork whose commit had been
saved pulled from the target, which moved its branch, and its next saved commit then took the same
name. The merge reads no git objects and cannot tell whether one descends from the other, so the
earlier one always gets a name made of its hash.

No output is known by its name or contents any more: see [merge-without-guessing](merge-without-guessing.md).

## Bugs, and what found them

| bug | found by |
|---|---|
| `mv a a~; cp a~ a` made the two a hard link: equal inode records from the two sides were taken for one version | the reference's link check, in an example and at seed 415 |
| An edit reached an excluded path through a link that the target had added | an example test |
| A rename/rename conflict among paths that an earlier merge had excluded went unseen. The case had been noticed and judged too rare to matter | random histories, seed 302 |
| A fast-forward passed over such a conflict, since both sides lacked the path | random histories, seed 320 |
| Git objects came back although one side had deleted the whole repository | reading the code |

The first 150 seeds found none of these, so the tests run 500. With
`FORKLOG_MERGE_SEEDS=10000 cargo test -p forklog-merge`, four kinds of policy pass on 10,000
histories of 40 steps each, and 10,000 random line merges equal `git merge-file` 2.47.
