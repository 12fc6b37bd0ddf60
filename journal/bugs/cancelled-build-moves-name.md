# A build that was reported as cancelled had moved the name

**Found by** the independent test of builds.

**How it showed.** Ctrl-C during the last commit gave "the build was cancelled", and the name had moved.

**Cause.** The cancellation dropped the naming after its commit was staged.

**Fix.** A cancellation is a commit to the build's record too, and the first outcome counts. So that caller hears of the success.

**Test.** `test_a_build_that_is_cancelled_in_its_last_commit_succeeds` in `scenarios/builds/test_names.py`.

**Cost.** None.
