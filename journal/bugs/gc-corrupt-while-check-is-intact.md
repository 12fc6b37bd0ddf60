# `gc` ended with `corrupt` while `check` named nothing

**Found by** the independent test of operators' tools.

**How it showed.** A base lost the pack of its tree, and was deleted as `check` advised. A sound base that had been committed from one of its sessions stayed. Every `gc` then ended with `corrupt`, and `check` said intact.

**Cause.** By reading, the committed base pins the session's family, which pins the old base by its root. The collector must walk that root to know what to keep. `check` follows only what a base or a position needs.

**Fix.** A pass over a deleted base that meets damage keeps all of that base, and succeeds. Its owner has done all that can be done, and whatever needs the damaged part is named by `check`. The loss of each pin brings another pass, and the last frees it.

**What was rejected.** `check` could follow those pins, but would then name a sound base as the one to delete.

**Test.** `test_gc_fails_only_for_what_check_names` in `scenarios/stores/test_committed_bases.py`.

**Cost.** None, since the failed pass freed nothing either.

**What the first fix missed.** Its independent test damaged a committed base, whose tree lies in its session's family. A family with no sessions left is now passed over too. `test_gc_passes_over_a_damaged_commit_that_is_deleted` shows it.
