# The preset's repairs mixed stores and undid work

**Found by** an independent test of 0.7's merges in images, as nine faults.

**How it showed.** With exit 0, a store in `/tmp` had files of both sides, a removed work tree stayed without its git directory, and a moved file was under neither name. A merge back removed the source's symlink, emptied its cache, or gave it a `.git` without files. Two agents who ran `npm install` conflicted, and so did a database that was moved within `/tmp`.

**Cause.** What stayed behind depended on which paths conflicted, and moves were undone one file at a time.

**Fix.** [Zones](../merge-zones.md) replace both. They also end what was left of [the emptied scratch directory](preset-empties-kept-scratch-directory.md) and of [the moved files](preset-drops-other-moved-files.md).

**Tests.** `laws.rs` and `scratch.rs` in `crates/files/merge/tests/merges`, and `test_moves_into_zones.py` and `test_tools_in_homes.py` in `scenarios/merges`.

**Cost.** More stays behind, and a move into a zone that stays behind is refused. A merge that brings scratch files also lists the target's changes there.
