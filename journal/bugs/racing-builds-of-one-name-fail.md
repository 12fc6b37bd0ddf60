# Builds that ended under one name at once failed

**Found by** the independent test of builds.

**How it showed.** About half of 24 failed with "has just moved".

**Cause.** Each had eight tries at the name, and no lock.

**Fix.** The builds of a name take turns, from reading its holder until their commit is staged.

**Test.** `test_builds_that_race_for_one_name_all_succeed` in `scenarios/builds/test_names.py`.

**Cost.** None.
