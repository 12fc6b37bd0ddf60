# A build whose caller had been refused took the name

**Found by** the independent test of builds.

**How it showed.** A token expired in a `RUN`. The caller heard `denied`, and the build went on and moved the name.

**Cause.** A refused call never reaches the build.

**Fix.** After its last step a build answers the calls that wait, and gives its name only once a new one has come. That call stays to hear the outcome.

**What followed.** A token that expired just then [still gave `denied`](named-build-hears-denied.md).

**Test.** `test_a_build_gives_no_name_until_its_caller_is_heard_again` in `scenarios/builds/test_names.py`.

**Cost.** One more round trip for each build.
