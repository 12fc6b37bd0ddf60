# Merging builds without guessing

Outdated by [merge-one-side](merge-one-side.md), but for "Recording what stays behind" and the judgements on
git's index.

## The problem

A merge knew outputs by a list of names, by their first bytes and by reading makefiles
([merge-times](merge-times.md), [merge-dates-by-index](merge-dates-by-index.md)). Real tools showed
three faults:

- A fork edited a file, built, and undid the edit. The file's bytes were as before, so the merge left
  its time alone and brought the output. `make` kept the abandoned code.
- Under `tsc` no time would have helped. The merge took `dist/b.js` from the source and
  `.tsbuildinfo` from the target, and `tsc` trusts that record over any time.
- A new ignored checkpoint was dated 2000, and vitest's cache, which was not on the list, conflicted.

## Options

| | reverted code | `tsc` | unknown caches | loses |
|---|---|---|---|---|
| lengthen the list | stale | stale | conflict until listed | nothing |
| the target wins each conflict in an ignored file | stale | stale: only one side wrote `dist/b.js` | merge | the source's version, for good |
| exclude all that is ignored | right | right | merge | every build and package of the source, even into an idle target |
| **each group of ignored files from one side, and date all that was touched** | right | right | merge | the source's group if both changed it, until a later merge asks for it |

The first three were worked out on paper. The last is built, and removed the makefile parser, the
sniffing of contents and the list of names. With real tools, three winners that edit, build and undo
give the merged program under `make`, `cargo`, `tsc -b` and pytest.

Its price is that a cache which git does not ignore now conflicts, and that a merge which brings any
untracked file reads and dates all of the target's changes.

## What it costs

In `forklog bench merge --base LINUX --profile s3`, one changed file in five is new and untracked, so
every winner dates again all that the earlier ones brought. These are single runs on 32 cores at a
load of 90 to 310, with a bare PUT of 30 to 32 ms:

| p50, and worst, in ms | before | now |
|---|---|---|
| servers just started | 72, 295 | 198, 334 |
| one after another | 58, 265 | 228, 377 |
| 16 at once | 68, 468 | 615, 2,389 |

The guess was that planning had grown, since it loaded each touched file four times. Reading only
their inodes gained about a tenth. The log showed the real cost: from the ninth winner on, the new
dates of some 900 files outgrow a record's 64 KiB, and each merge stores a root with a new leaf for
most of them. Merges then follow each other at 350 ms, of which planning is 100. Racing plans cannot
follow their target either, since they have read all its changes.

Winners that `git add` their new files bring nothing untracked, and date nothing again. A record that
gave one time to a list of inodes would fit ten times as many, but needs a new stored format.

## Recording what stays behind

It must keep its earlier ancestor, or merging back would silently undo the source's build. Links
already hold globs for that, so the merge adds its own to the caller's, and the stored format and the
answer's rules stay as they were.

- A directory is one glob, unless something in it did merge, such as a tracked `.gitkeep`.
- A build in the source tree leaves thousands of objects. Past 64 paths they are named by their
  endings, where no path that merged has the same ending.
- Globs are text and names are bytes. A `?` for each bad byte would also match a sibling, so such a
  byte is written after a NUL, which no name can hold.

[merge-ancestors](merge-ancestors.md) says how the search stays cheap with a list for each winner.

## Judgements

- **With no repository, every changed file gets the stamp.** Taking all of them for untracked would
  read and date the target's changes in every such merge, and still promise nothing.
- **`dist/*` makes `dist` one group.** Read to the letter, it ignores `dist/sub/` as a directory and
  `dist/tsconfig.tsbuildinfo` as a loose file. They then came from different sides, and `tsc` kept
  abandoned code. A `*` in the directory's own `.gitignore`, as meson and `venv` write, did the same.
- **Untracked files are ordered by their own times, across both sides.** Putting the source's after
  the target's is right for one of two mirror cases, and so is this. One case of the older tests, an
  untracked output built after the other side added an untracked input, is now a stated limit.
- **They lie a millisecond before the stamp,** and not a nanosecond, since JavaScript's dates end there.
- **An index's own mode and owner count only while its bytes are the same.** Git writes each index
  anew with its own user and umask, so a `git status` would otherwise be a change after all.
- **A sparse checkout's marks merge apart from the entries.** The files that it hides are removed by
  the ordinary rule, whichever side's index the result has.
