# A rebuild used a cached step whose pack had changed

**Found by** the fix for [a pack that is gone](rebuild-uses-damaged-step.md), which left it.

**How it showed.** Sixteen bytes of a step's pack were changed in the store. The same build succeeded again, and `cat` of its file reported a damaged chunk.

**Cause.** A build that had used the cache read one byte of each pack, and checked no hash.

**Fix.** It now reads and verifies every chunk of its result that the stage's image lacks. The image's own bytes keep the old probe, since no step would mend them and a build with no cache does not read them either. Builds that wait to check one base share the next reading, so sixteen trials of one task do not make sixteen.

**What we had missed.** A new `RUN` that read the damaged file never came that far. It was interrupted four times, and every later build did the same. An interrupted step now has its parent verified, if the build has used the cache.

**Test.** `test_a_cached_step_whose_pack_has_changed_is_taken_again` and `test_a_command_that_meets_a_damaged_step_has_it_taken_again` in `scenarios/builds/test_unfaithful_results.py`.

**Cost.** A cached build reads as many stored bytes as its steps have added.
