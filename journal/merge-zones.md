# A zone comes whole from one side

## The problem

Under `--preset code`, 0.7 merged an image's scratch files like any others, and repaired the result
where they conflicted. It left behind the *unit* around a conflict, which was whatever lay right in
`/tmp` or `~/.cache`. It gave a moved file its old name back if the new one stayed behind, and guessed
when not to. Each repair had been added for one failing story.

An independent test then found nine new faults, most with exit 0. A store right in `/tmp` got its old
segments beside its new ones, or its index without its records. A removed work tree stayed, without
its git directory. A merge back took a symlink from the source, emptied its cache, or gave it a `.git`
that it had removed. Two agents who both ran `npm install` could not merge. In that test's 750 seeded
stories that applied, 104 merges back were refused or undid a move. With 0.6 none had.

The causes were two. What stayed behind depended on which paths conflicted, and the first merge changes
that, so a repeat and a merge back decided otherwise. And undoing a move makes a state that neither
side ever had.

## Options

| | mixes files | cost to users |
|---|---|---|
| one more repair for each fault | until the next test; the last repairs had made nine faults | none that can be stated |
| leave all scratch files behind | never | a result in `/tmp` is dropped even if the target was idle. [We had that](bugs/preset-drops-results-in-scratch-directories.md) |
| merge scratch strictly | never silently, but two stores with different names merge | any two agents who ran a tool conflict |
| a unit for each entry of `/tmp`, chosen by who changed it | a store that lies right in `/tmp` | little |
| **one zone for each scratch place, chosen by who changed it** | never | the source's `/tmp/result` stays behind, listed, if the target wrote anywhere in `/tmp` |

The last is the rule that [ignored files](merge-one-side.md) already had, so one module serves both.
The first four rows were weighed by argument and by earlier releases' faults, and were not built again.

## The rules

They are in `crates/files/merge/src/zones.rs`, and in [the manual](../docs/merging.md#zones).

**Membership** is one function of the path and the two sides. A repository on either side is never
scratch. A directory on the way to one merges as any path does.

**The record** of a scratch zone is its top, with a `!` for each repository in it. We first meant to store
the top alone, and to ask the later merge's sides what is a repository. But a `git init` after the merge would
then take a path that had stayed behind out of the record, and a merge back would remove it from the source.
A link's list gains a third part for this, so older links are told apart, and are read with the older
list of scratch places.

Ignored files keep their exact globs. A top cannot stand for them, since a path is ignored only if both
sides said so at the time, and the target's rules of that time are gone. Exact globs had one hole.
If the target's only change was one that the source had made too, or that `--take-source` then replaced, a
repeat saw an unchanged target and brought the rest. The link now also names that one path.

**Moves.** A file that both sides have, and that would end under neither name, is a `rename/edit` conflict.
- A new file of the same kind under the old name is no conflict. By inodes it is a move, but `sed -i.bak`
  and most editors' backups do just that, and the same story with `cp` merges.
- A tracked file is no exception, although `mv old.py /tmp` is a way to delete. It may hold edits that git
  does not, and what git tracks may only make a merge refuse more.
- The rule holds for the target's moves too, where `--take-source` replaces their new place. An old
  test showed that "copies what it matches" would otherwise drop such a file with no word.

**Directories.** A zone's file keeps the directories above it. Before, the source's `old/__pycache__` stayed
behind alone if the target had removed `old`, which split the zone. Now it comes, as `git merge` would leave
it in the source's directory.

## What the tools write

We ran each twice, in a fresh home at the same path, and compared the homes.

| tool | differed |
|---|---|
| npm | `.npm/_cacache/index-v5`, `.npm/_logs` |
| cargo | `.cargo/.global-cache`; the index and logs of each clone in `.cargo/git/checkouts`, which git's rules merge |
| Go | `.cache/go-build`. What `go install` made was the same |
| Gradle 9.3 | `.gradle/caches`, `.gradle/daemon` |

pip's trouble is not in the home. Bytecode holds its source's time, so two installations of one package
differ in each `__pycache__`. Each such directory is now a zone, unless git ignores it. Python checks
bytecode against its source, so either side's is safe. Go's telemetry differed too, in the runs below. Go's module cache, Maven's repository
and Gradle's other directories are on the list from what those tools are known to keep, and did not differ or appear
in these runs. A tool's caches are separate zones, so that a target which only built does not keep out the crates
that the source fetched. Docker's images for Rust and Go move these directories, so the image's variables count.

On a cluster, two forks then ran the same command. A strict merge had 283 conflicts after Go, 24 after Gradle and
10 after pip, and the preset had none, in either direction. `scenarios/merges/test_tools_in_homes.py` keeps npm, pip and cargo under test.

## The laws

`crates/files/merge/tests/merges/laws.rs` plays seeded stories in memory, against a model of membership
that shares no code with the merge. Each zone equals one side's. A path outside the zones has its three-way
result. What is listed stayed behind, and what stayed is listed. No file is under neither name. A repeat changes
nothing. A merge back leaves the source all that stayed behind, and gives it the rest.

| stories that break a law | 0.7's rules | zones |
|---|---|---|
| of 1,000 with two forks, a repeat and a merge back | 169 | 0 |
| of 200 in which three sessions go on merging | 43 | 0 |
| of 300 with a side that wins everywhere | 3 | 0 |
| of 500 with a glob for what stayed behind | 4 | 0 |

Many of 0.7's are only its different rule, by which two sides' files in `/tmp` were mixed on purpose.

The stories found two faults in the first build of the zones.
- A repository that both sides had removed still made its directory merge by itself, so a repeat removed that.
- Where both sides had taken one file out of a zone in different ways, the answer said that something stayed
  behind, although the source had nothing that the target lacked.

A run of 4,000 seeds found two more, each in one story of three sessions. With several ancestors, one that still had a
repository took a path out of a record that came by another. And a path that only an old ancestor had kept the
file in its directory's place off `left_behind`.

An independent test then found two that the stories could not, since they had neither ingredient.
- A `~/.gitignore` with `*.log` put a cache's logs in one zone and its other files in another, and so tore a store. Now
  a scratch place joins the ignored files only if git ignores it whole.
- The target's `__pycache__` kept the directory of a package that the source had uninstalled, so `import` still
  succeeded. That is a conflict again. Where git ignores the bytecode the directory stays, as after `git merge`.

The first mend of those made bytecode scratch in a repository that ignores only `*.pyc`, where removing a package would
have conflicted. Ignored bytecode therefore stays in its work tree's zone. A `--take-source '*.c'` also removed the target's own
`/tmp/t.c` with no note, so `lost` now lists such files. A repository whose objects lay in a scratch
place got refs without them, which [is now a conflict](bugs/stores-that-cross-a-zones-edge.md).

It also found that two runs of tests which make a repository in `/tmp` conflict, as they did before. That is the price of the rule
that a repository is never scratch, and the manual gives the glob.

**One law cannot hold as first stated.** A merge back does sometimes conflict, because the rules are the same in
both directions. If the *target* moved a file into a zone that both changed, the merge back would leave it under
neither name in the source. If the target put a file in place of a directory above such a zone, the source's zone
has nowhere to stay. The only ways out are to undo the move, or to refuse a first merge that loses nothing. The
law therefore allows those two conflicts and no other. They refuse 32 of 800 merges back, in stories where a quarter of
the steps are moves.

Nor is a repeat idle if `--take-source` only undid all of the target's changes in a zone. The target has then
not changed it, and the next merge brings the source's. We left that, since the cure was a rule by which a glob
for one file could bring a whole zone.

## Two reports that were looked into

**A target's `.env` was deleted with only a note.** We found two ways. The source removed it, as by
`git clean -x`, and the target changed no ignored file. That is the source's own change, and still merges, with `lost`.
Or the source moved it into another zone, which stayed behind. That is now a conflict. The laws check that a
target loses a file only if the source changed that path.

**A stale build after an untracked input.** [No times serve both](merge-without-guessing.md) `x: y` and `y: x`. A merge
now says when it put such a pair in an order: `times_chosen`, and a note that names one of each.
