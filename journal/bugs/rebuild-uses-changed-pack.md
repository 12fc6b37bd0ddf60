# A rebuild uses a cached step whose pack has changed

**Found by** the fix for [a pack that is gone](rebuild-uses-damaged-step.md), which left it. It is open.

**How it shows.** Sixteen bytes of a step's pack are changed in the store. The same build succeeds again, and `cat` of its file reports a damaged chunk. A build with `--no-cache` gives the right file.

**Cause.** A build that has used the cache reads one byte of each pack, and checks no hash.

**Not tried.** Reading every shared chunk, [as an import does](known-kb3-import-inherits-damaged-pack.md). Each cached build would then read its whole result.

**Test.** `test_a_cached_step_whose_pack_has_changed_is_taken_again` in `scenarios/builds/test_unfaithful_results.py` is an expected failure.
