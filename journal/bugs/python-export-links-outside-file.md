# Two links made Python's `export` change a file of the trainer's

**Found by** the independent test of clients.

**How it showed.** An agent made a symlink to a path on the trainer's machine, and a hard link to that symlink. `export` gave the trainer's
file mode 0700, and put a hard link to it in the export.

**Cause.** We trusted `tarfile`'s filter to confine everything. It checks a member's name, but `tarfile` resolves a hard link's target
through symlinks, and then sets the mode through the result.

**Fix.** Hard links never reach `tarfile`. They are made with `linkat`, which does not follow, once both parents are known to be inside.

**Cost.** None.

**Test.** `test_an_export_touches_nothing_that_a_hard_linked_symlink_leads_to` in `python/tests/test_archives.py`.
