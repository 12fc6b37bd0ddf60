# A merge left a stale build that looked current, and said nothing

**Found by** a review, which reproduced it.

**How it showed.** The source changed an untracked input, and the target its tracked output. After the merge `make` called the output current. Only the page of limits admitted it.

**Cause.** A merge dates untracked files before tracked ones. The opposite build rule needs the opposite order, and nothing in the files says which a project has.

**Fix.** The times stay. The answer has `times_chosen` and a note whenever the merge brings an untracked file in a repository, and the target wrote a tracked file or the source wrote one earlier.

**A slip on the way.** Gathering those facts first counted files in no repository as untracked, which dated the target's files again. Four existing tests of times and cost caught it.

**Test.** `test_a_merge_says_when_it_had_to_choose_times` in `scenarios/merges/test_merged_builds.py`.

**Cost.** The note is common, since any new file that was not added to git is untracked.
