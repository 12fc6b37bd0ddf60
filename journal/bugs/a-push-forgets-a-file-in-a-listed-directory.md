# A push vouched for a lost move inside a directory that stayed behind

**Found by** seed 8762 of `a_pull_takes_no_file_that_a_descendant_has_kept`.

**How it showed.** A child moved a file of its parent's repository in `/tmp/job` into an ignored place, and was merged into the root. The parent pushed twice, and its pull then took the file.

**Cause.** A push named each doubtful removal in its link, unless that lay in a path which the answer lists as left behind. `tmp/job` was listed, but a scratch zone's record covers no repository in it.

**Fix.** A link names no such files any more. It says only that it cannot vouch for removals. [The design](../merges-that-cannot-tell.md) has the rest.

**Test.** That seed, and `a_merge_drops_only_what_somebody_removed_or_the_answer_lists`.

**Cost.** After such a push, the pusher's pull doubts the removal of its own new files too.
