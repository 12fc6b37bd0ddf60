# A store that lies partly in a zone can be torn

**Found by** the independent test of [zones](../merge-zones.md), but for the last, which came up while fixing the first.

| story | result, with exit 0 | state |
|---|---|---|
| A repository keeps its objects in `/var/cache`, by a symlink or as alternates. The source commits, and the target writes anything in that place. | The refs came and the objects stayed behind, so `HEAD` named nothing. | fixed |
| Git ignores `*.log`, and an untracked store has `MANIFEST` and `3.log`. The source writes both, and the target any ignored file. | The manifest comes without its log. | a limit |
| The source moves a store into `/tmp` and makes a new one. The caller settles the conflict with `--keep-target`. | The old segments stay beside the new index. | open |
| A repository's `objects` is a symlink. One side prunes a commit, and the other tags it. | The tag names nothing. | open |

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

## What is open

**The moved store.** A glob settles only the paths that conflict, and the new index is an edit that does not. Taking back the whole
directory is the repair that 0.7 guessed at. Refusing `--keep-target` for such a move would end the documented way to keep a moved file.
We have neither a rule nor a proof.

**The pruned object.** The rule that keeps both sides' objects sees only those inside a git directory, and no zone is needed for this.
Widening the new conflict to old objects would refuse every `git gc` behind a symlink.

**Tests.** `crates/files/merge/tests/merges/borrowed.rs`, and the last four in `scenarios/merges/test_moves_into_zones.py`.
