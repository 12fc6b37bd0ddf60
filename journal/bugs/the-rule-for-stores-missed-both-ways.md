# The first rule for stores split some, and refused ordinary work

**Found by** a tester of 0.9, in the first fix for [partly ignored stores and replaced files](../merges-that-cannot-tell.md), which has the six stories.

**How it showed.** A store with a `.gitkeep` or a subdirectory was still split, and `--take-source` tore one that both sides had run. Two builds with no `.git`, a new script beside its log, and a removal beside a venv in `/tmp` were refused. A tracked file's uncommitted edits could go unlisted.

**Cause.** The rule went by one directory's rows alone, and took any untracked file for a store's. Every name below `/tmp` counted as a move, and every tracked file as safe in git.

**Fix.** A store is the outermost such directory, needs a replaced file and a repository, and is judged with the target's changes. A new tree with other names is a package in `/tmp` too. A removed file is compared with the index.

**Test.** `crates/files/merge/tests/merges/stores.rs`, and the last two of `scenarios/merges/test_zones_edges.py`.

**Cost.** If a new file stays behind, the merge reads each removed tracked file of up to 256 KiB.
