# `gc` ends with `corrupt` while `check` names nothing (open)

**Found by** the independent test of operators' tools.

**How it showed.** A base lost the pack of its tree, and was deleted as `check` advised. A sound base that had been committed from one of its sessions stayed. Every `gc` then ended with `corrupt`, and `check` said intact.

**Cause.** By reading, the committed base pins the session's family, which pins the old base by its root. The collector must walk that root to know what to keep. `check` follows only what a base or a position needs.

**Fix.** None was tried. `check` could follow those pins, but would then name a sound base as the one to delete. The pin should be narrowed to what the committed base uses, which is [the open work on pins across shards](imports-from-commit-keep-deleted-bases.md).

**Test.** `test_gc_fails_only_for_what_check_names` in `scenarios/stores/test_committed_bases.py` is expected to fail.
