# `put` cleared a directory's setgid bit

**Found by** an independent test.

**How it showed.** A tree that was put over a directory of mode 2775 left it without the bit, and a new directory in it did not inherit the bit.

**Cause.** `put` drops set-id bits from the modes that it is given, and then set the whole mode.

**Fix.** A directory keeps the set-id bits that it has, as under `chmod 755`.

**Test.** `test_a_put_leaves_a_directory_its_setgid` in `scenarios/commands/test_container_files.py`.

**Cost.** None.
