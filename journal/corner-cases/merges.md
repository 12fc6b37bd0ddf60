# Merges

These are the rules of release 0.8 that lie below [the manual](../../docs/merge-rules.md), with their reasons.

## Hard links

| two names | afterwards |
|---|---|
| end with different bytes or modes | separate files |
| are one file on both sides | one file |
| were one file in the ancestor, and a side separated them | separate files |
| one side linked them, and both end with its bytes | one file, unless that would rejoin separated names |

What a path holds is decided first, so a link never changes it. If one side gives a file another
name and the other side edits the file in place, the new name keeps the old bytes as a file of its
own. Where a policy chose between two sides' bytes, only the chosen side's links count.

## Git directories

The rules hold for every repository that both sides have, including submodules and bare ones. A work
tree that lies inside a git directory is no part of it.

| files | rule |
|---|---|
| objects, packs, LFS objects and the shared parts of a split index | The result has those of both sides. |
| branches, tags and other refs, loose or packed, with their logs | They merge by name. The target wins a conflict, and the source's commit is saved. |
| `HEAD` and `ORIG_HEAD`, for each work tree | They come from one side, the *leader*, as below. |
| the index | It is the leader's, with what the other side only staged. If that side's own commit is not checked out, its edits arrive unstaged, but for those that git could not see in the files: a submodule's commit that is not checked out, an edit under `assume-unchanged`, and a mode under `core.fileMode=false`. Those arrive staged, or conflict if the leader changed that entry too. It hides what the merged sparse checkout hides, and is a conflict if no file would carry an edit to a hidden path. |
| an unfinished merge, rebase, cherry-pick, revert or bisect | It is a conflict at `HEAD` if the source began or continued it, even in an idle target, or if the target is in one and the source committed or switched branch. |
| the stash | It lists both sides' stashes, with the source's new ones on top. |
| `shallow` | The result has all the history that either side has. |
| `config` | It merges by setting. Two values for one setting are a conflict. No setting moves past an include, and if a side changed the includes, the file merges by line. |
| reftables | They are a conflict at `reftable/tables.list` if both sides changed any ref. |
| hooks, `info/exclude` and `info/attributes` | They merge by line. |
| `FETCH_HEAD`, `COMMIT_EDITMSG`, commit graphs, multi-pack indexes and other caches | The leader wins a conflict. |
| git's own `*.lock` files and `gc.pid` | The target keeps its own. |
| anything else | It is a conflict if both sides changed it. |

The source leads a work tree if only it committed or switched branch there, or if both are on one
branch and only the source moved it. Otherwise the target leads. The branch that is checked out
always ends where the leader has it. If one side added a work tree on a branch that the other moved
or checked out, that is a conflict at its `HEAD`.

When the source's move of a branch or tag is not taken, its commit is kept as
`refs/merged/SOURCE/heads/BRANCH` and listed with the rule `save-ref`.

Any other commit that would lose its last name is kept as `refs/merged/earlier/HASH`. That holds for
each commit that a side made and kept, and for each that both sides could still reach. Where each side
moved or deleted a ref, and loose commits do not show that one of them only moved forward, the old
values of one side's refs are kept so too. What the merge makes in a git directory belongs to the owner
of the directory around it, with the modes that git gave there.

`--keep-target` and `--take-source` choose the side that wins a ref or leads a work tree, and the
rules above then keep the repository whole. The other side's unfinished command is dropped, and the
commits that it held are kept, its automatic stash included. `git gc` does not spare the objects of such
a stash, so if a pack has been written since, that is a conflict at `HEAD` until the command is ended. If one side removed a git directory and
the other changed it, it goes whole or stays whole.

An `--exclude` that names git's files comes before these rules, and the commits of an excluded ref or
stash are kept under `refs/merged`. It is a conflict if it leaves out an object, a reftable or a line of
`shallow` while the rest of the repository merges.

[A seeded comparison](../../docs/testing.md#comparisons) checks these rules with real git on both sides.

## Zones

| zone | holds |
|---|---|
| one for each work tree | Its [ignored files](../../docs/merge-rules.md#ignored-files). |
| in an [image](../../docs/images.md), one for each [scratch place](../../docs/merge-rules.md#scratch-places), such as `/tmp` or `~/.npm` | All that is in it, apart from repositories. |

1. **A zone comes whole from one side.** It is the target's if the target changed it in more than its times, and
   otherwise the source's. For ignored files, that is what `git merge` would leave in that side's directory.
2. **A repository is never scratch.** One in `/tmp` or in an ignored directory merges as it would anywhere, and so does its removal. Its
   own ignored files are a zone.
3. **No move is undone.** One that would leave a file under neither name is a [conflict](../../docs/merge-rules.md#moves).
4. **`--take-source` copies what it matches,** and repairs nothing around it.

| in the answer | holds | in the record, by `forklog log --json` |
|---|---|---|
| `left_behind` | the outermost paths where the source's changes stay behind; `decided` has each file, with the rule `exclude` | globs in `exclude`: for ignored files, such as `*.o`, and for each scratch place, with a `!` for a repository in it |
| `lost` | the outermost ignored paths that the target loses, and the scratch ones that `--take-source` removes | the 64 nearest the root, in `take_source` |
| `notes` | a line about each of those lists | |

JSON leaves out an empty one. A glob such as `*.o` in the record stands only for ignored
files, and never changes how another file merges. Earlier releases did not record which globs
were the caller's. Where such a glob of theirs would decide whether a file that git does not ignore
comes back, that file is a conflict.

What stays behind keeps its earlier ancestor. So repeating the merge changes nothing, merging back leaves the source its own
zones, and a later merge can bring what stayed.

In a zone that both sides changed, `--take-source` also removes the matching files that only the target has. If that undoes all of
the target's changes there, the next merge brings the rest of the source's zone.

A zone's files keep the directories above them, even if the other side removed those. If it put a file in the place of
such a directory, that is a `file/directory` conflict. Bytecode in a `__pycache__` that git does not ignore keeps no directory, and conflicts instead, since Python
would still import a removed package.

A repository may keep its objects in a zone, by a symlink or as alternates. If a merge changes any repository that borrows objects
in those ways, each new object that a zone would drop is an `edit/edit` conflict. Objects are known by their names. Bring them with
`--take-source`, naming the files if both sides added some, or `--exclude` those that no repository needs.

In a zone or not, an object that one side removed, as `git gc` does, is such a conflict too if the other side changed a repository
that borrows objects. Keep it with `--keep-target` if the source removed it, and with `--take-source` if the target did.

In an image, the preset merges by line only inside repositories. Add `--lines` to merge other text files too.

## Moves

A move within a zone goes with the zone. If the source moves a file out of a zone that stays behind, the result has both names.

If the source moves a file into such a zone, the old name would go and the new one would not come. That is a
`rename/edit` conflict at the old name, unless the source put a new file of the same kind there, as `sed -i.bak` does.

| to get | add |
|---|---|
| the file at its new name | `--take-source NEW` |
| the file at its old name | `--keep-target OLD` |
| no file | `--take-source OLD` |

If the source moved a whole directory and made a new one in its place, the files in the new one are such conflicts too. So a glob for
the directory gives one side's, whole. If it moved only the files, a glob settles only those, and the source's other changes there merge as usual.

The rule holds in both directions. A file that the target moved into such a zone is a conflict when you merge back, or if
`--take-source` would replace it.

## Times

If the target has exactly the ancestor's files, times included, and nothing is excluded, the merge is a
fast-forward and keeps all of the source's times.

Any other merge, with or without a policy, sets files' modification times so that `make`, `ninja`, `cargo` and `tsc`
rebuild what is stale. It does not guess what a build made, and reads only git's index and ignore
files. The *stamp* is the time that the merge uses as "now", read from the server's clock. The merge waits for the next second if a
file of the same size that it replaces was written in this one. If a host's clock is ahead, by up to
30 minutes, the stamp comes after the newest file that either side has written since the ancestor. A time
that a program set does not count. No mount's clock is more than 30 minutes ahead, since a host dates files
at most 15 minutes past the time of the fastest server that it has heard from.

As in `git merge`, the tracked files that it changes get the stamp, and so do directories that gain or
lose a name. [Ignored](../../docs/merge-rules.md#ignored-files) files and directories keep their own times. Git's index is dated
no later than the target's earliest edit, so that git compares the contents of each.

With `--preset code`, the changed tracked files are dated a nanosecond apart just before the stamp, in the order of their paths,
which is the order in which git writes them.

A file that git does not track may have been built from other inputs than the result has. So a merge
that brings one also dates every file and directory that either side has touched since the ancestor,
even one whose bytes are as they were. They fall into three ranks. Within each of the first two, files keep their order in time:

| rank | files | dated |
|---|---|---|
| 1 | neither tracked nor ignored | 3 to 4 ms before the stamp |
| 2 | tracked, and the same as on the chosen side | 1 to 2 ms before the stamp |
| 3 | tracked, and different from the chosen side's | with the stamp |

The *chosen side* is the target, unless the preset took the source's ignored files. Files in no repository are
in the first rank if the merge also changes a repository, and otherwise get the stamp.

These ranks take an untracked file for an output. If it is instead the input of a tracked one, that output looks current
although it may be stale, and no order serves both. So a merge that brings an untracked file in a repository says when
it had to choose: if the target wrote a tracked file, or the source wrote one before the untracked file. The answer then has
`times_chosen`, and a line in `notes`.

A side may touch a tracked file and leave it unchanged:

- If only the source did, the file keeps its time if the source wrote all of the untracked files later.
  Otherwise it gets a new time. So do the tracked files that are newer than it in the target and have changed
  since the base, because it may be an output, and must not come to look newer than its inputs.
- If only the target did, the file keeps its time if the target wrote all its other files later.

[Seeded histories](../../docs/testing.md#comparisons) check these rules with real tools, and [merging.md](../../docs/merging.md#times-and-builds) says when no times are right.

## Limits

Merges into one target are planned side by side, and applied one at a time. `--timeout` restarts whenever the merge, or one ahead of it, makes progress. A merge waits for its share of the server's `--work-memory-mib`, and stops if its caller goes away. A dry run is not remembered under its key.

| | |
|---|---|
| globs in one merge | 256, of up to 1 KiB each |
| what stays behind | 16,384 globs or 384 KiB in the record; a scratch place takes one, so some 5,000 `__pycache__` directories fit, and `--exclude __pycache__` leaves out any number; past 64 paths, ignored files are recorded by their endings, as `*.o` |
| paths in one merge that is not a fast-forward | 500,000, of up to 8 KiB each unless they lie in a new directory that is excluded; a rename counts both names |
| memory | half of `--work-memory-mib`, at about 1.7 KB a path: some 450,000 paths by default |
| git's files | an index of 64 MiB, past which every file counts as tracked and two changed ones conflict; 64 MiB of packed refs; 256 KiB of `config` |
| one answer | 32 MiB of JSON, or about 300,000 paths |
| searches for the earlier ancestors of excluded paths | 16,384, past which the merge is refused. Each different list of exclusions between the two sides takes about one. Forks that both sides merged, each with a list of its own, multiply them up to 4,096. After that only a changed path that needs one adds one |
| cost | follows what the source changed; what both sides changed if it brings git's index, if it brings a file that git does not track, or if the preset meets a changed repository or zone. To choose its stamp, a merge also reads the keys that the target changed |
| round trips to the store | one; one more to read a git index or ignore file that the server has not seen; two more for a server's first merge on a base, or for over 64 KiB of edits (some 400 changed files, or 900 that are only dated again); about ten between families |
