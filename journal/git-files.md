# Reading git's own files

## Problem

Imports, merges, diffs and the git hook all read git's index and settings. There were two readers of
the index, three of the settings, and three tests of what a git directory is. They disagreed: the
merge's reader of settings gave up on a continued line, which the import's accepted.

## The index

| option | why not |
|---|---|
| `gix-index` 0.60 alone | It keeps no entry's byte offset, which the refresh needs to patch stat data in place. It drops extensions that it does not know. It copies every path, expands version 4's paths without a bound, and recurses as deep as the tree cache nests. It joins a split index only from files on a disk. |
| `gix-index` behind a walk of ours | The merge did this. The walk that made the input safe was already a whole parser, so every index was parsed twice and copied once more. |
| one parser of ours | Chosen. |

`forklog-git` checks the layout in one pass that allocates nothing for versions 2 and 3, and one path
for version 4. It refuses an entry whose stated length differs from where its NUL is, since git goes
by the length and would read another path. The bitmaps of a split index are `gix-bitmap`'s.

## Settings

`gix-config` parses them. Its `File` type answers lookups but hides the order and the text of each
setting, which a merge needs, so the crate flattens the parser's events into one list.

The tests compare both readers with `git ls-files` and `git config --list`.
