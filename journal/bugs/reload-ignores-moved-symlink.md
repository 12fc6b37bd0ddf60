# A reload started the old program again

**Found by** a later independent test of operators' tools.

**How it showed.** A host was started through a symlink, which was then moved to the next version. SIGUSR2 succeeded, and the old version ran on.

**Cause.** The host remembered the file that the link had led to.

**Fix.** It remembers the path that was executed.

**Test.** `test_a_reload_follows_a_symlink_that_was_moved` in `scenarios/nodes/test_reloads.py`.

**Cost.** None.
