# Merging a session's untouched fork gives it false conflicts

**Found by** the tester of [the rule that brought it](../merges-at-second-hand.md).

**How it showed.** A session added a file and wrote in `/tmp`. An untouched fork of it was merged into the root, which then removed the file. The session's pull was a conflict. Release 0.8 applies it.

**Cause,** by reading. The search for ancestors takes the step from a fork's position 0 to its start for a step to an earlier state, although both are the same.

**Open.** No fix has been tried. That step could count as straight, in the search and in the collector's `Splicer::steps_past`. The rule stays, since without it a pull deletes files.

**Test.** `test_merging_a_checkpoint_is_like_merging_its_session` is an expected failure.
