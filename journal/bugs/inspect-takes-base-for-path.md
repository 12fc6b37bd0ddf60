# A directory with a base's name hid the base from Inspect

**Found by** an earlier independent test.

**How it showed.** The sample failed as it started.

**Cause.** Inspect makes a setting absolute if the task's directory has that name.

**Fix.** The provider makes it relative again. Inspect does not tell it the task's directory, so it takes the nearest one that is the current directory or has a Python file.

**Cost.** None.

**Test.** `test_a_directory_hides_no_base` in `scenarios/adapters/test_inspect_sandboxes.py`.
