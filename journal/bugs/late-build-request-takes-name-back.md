# A late or repeated request ran a finished build again

**Found by** the independent test of builds.

**How it showed.** After builds of v1 and v2 and a restart, one copy of v1's request gave the name back to v1. A build of `app` `FROM app` that lost its last answer and its server applied each step twice.

**Cause.** An outcome was kept only in memory.

**Fix.** The commit that gives the name records the outcome, and a failure is recorded before anyone hears it. A run looks there first.

**Test.** `test_a_repeated_request_gets_the_first_outcome_and_moves_nothing` in `scenarios/builds/test_names.py`.

**Cost.** A failed build takes one more commit. Over HTTP, its key gives that failure for a day, where it did for a minute.
