# A store that lies partly in a zone can be torn

**Found by** the independent test of [zones](../merge-zones.md), but for the last, which came up while fixing the first.

| story | result, with exit 0 | state |
|---|---|---|
| A repository keeps its objects in `/var/cache`, by a symlink or as alternates. The source commits, and the target writes anything in that place. | The refs came and the objects stayed behind, so `HEAD` named nothing. | fixed |
| Git ignores `*.log`, and an untracked store has `MANIFEST` and `3.log`. The source writes both, and the target any ignored file. | The manifest comes without its log. | [now a conflict](../merges-that-cannot-tell.md) |
| The source moves a store into `/tmp` and makes a new one. The caller settles the conflict with `--keep-target`. | The old segments stay beside the new index. | fixed |
| A repository's `objects` is a symlink. One side prunes a commit, and the other tags it. | The tag names nothing. | fixed |

The limits that the sections below defend, which are the ignored log, the store that is moved file by file and `lfs.storage`, have since become [conflicts](../merges-that-cannot-tell.md). Their tests are in `crates/files/merge/tests/merges/stores.rs`.

**Cause.** A zone is whole, but nothing tells a merge that files outside it depend on files inside. The first was new with zones,
since scratch files that did not conflict used to merge.

## Borrowed objects

If a merge changes a repository that borrows objects, a new object that a zone would drop is a conflict. The rule reads the
finished rows and can only refuse, so it changes no merge that applies. It holds for both sides' objects, because `--take-source`
on their directory would remove the target's. The options were weighed by argument, and only the last was built.

| option | trouble |
|---|---|
| follow the links and alternates | They chain, may be quoted, and may name a mount's path that the merge does not know. Each miss is a wrong answer. |
| take objects out of their zone | A zone's record would have to say so too, or a merge back would decide otherwise. |
| refuse whenever such a repository changes and anything stays behind | Two builds in a `git clone --shared` would never merge. |
| **know an object by its name** | An unrelated file with such a name conflicts too, until the caller takes or excludes it. |

The rule does not see a store that only a setting names, such as `lfs.storage`, or a pack that was renamed by hand.

## No rule can keep the ignored log with its manifest

Take a second story. `db/MANIFEST` is a build's input that nobody has added to git yet, and `db/3.log` is that build's log.
The source edits the input and builds, and the target builds something else. Here the preset must bring the input, and leave all ignored
files as the target has them. That is what it is for, and what keeps two builds' outputs apart.

The two stories can have the same paths, bytes, times and histories, and a merge depends on nothing else. So it gives both the same answer.
Bringing the log would mix two builds, leaving the manifest would drop an edit, and a conflict would refuse two ordinary builds
in a source tree with an untracked file. The answer lists the log in `left_behind`, and `--take-source` brings it.

## The moved store

A glob settles only the paths that conflict, and the new index was an edit that did not. Now, if a side moved a *directory* whose
files conflict in this way, and made a new one in its place, all that it put there conflicts too. The rule adds conflicts only to a merge that
has one already, and the directory is known by its inode, as a moved file is.

| option | trouble |
|---|---|
| take back the whole directory | That is the repair that 0.7 guessed at. |
| refuse `--keep-target` for such a move | It ends the documented way to keep a moved file. |
| let every change beside a moved file conflict | `mv notes /tmp; echo x > log` under `--keep-target '*'` would drop an unrelated edit. |
| **let the successor's files conflict** | `mv d/* /tmp; echo new > d/index` is not seen. |

That last story is a limit. It has the same paths, bytes and inodes as the unrelated edit of the third row, so no rule can
give them different answers. It is the general limit that a glob settles only what conflicts, and the manual says so.

## The pruned object

The rule that keeps both sides' objects sees only those inside a git directory, and no zone is needed for this. Letting every
removed object conflict would refuse every `git gc` behind a symlink. But only a change to a repository can give an object a new
name. So a removed object conflicts only if the *other* side changed a repository that borrows objects, and a glob for that side keeps it.

Keeping such objects unasked would merge more, but it would split a zone, and bring back files that only look like objects.

Our first test had the source prune. The mirror image was as wrong, and needed more: what only the target removed has no row. So a merge
that changes a borrower, or removes a file that is named like an object, now lists the target's changes, at a cost that follows their number.

**Tests.** `crates/files/merge/tests/merges/borrowed.rs`, and the second half of `scenarios/merges/test_moves_into_zones.py`.
