# A reload started with settings that it had never tried

**Found by** a later independent test of operators' tools.

**How it showed.** A reload waited for its save during an outage of the store, and the configuration was mistyped meanwhile. The new program stopped, and took every mount with it.

**Cause.** The trial came before the wait, which can last as long as `--timeout`.

**Fix.** Just before the `exec`, the program's file, the configuration and every file that the settings name are compared with what they were before the trial. If either has changed, the old program carries on.

**A second fix.** An edit between that comparison and the new program's reading of the files still ended every mount. A second trial was rejected, since every mount would be frozen for it. The running program now reads the files once, and gives those bytes to both the trial and the new program, which looks at the files again only once it serves.

**A third fix.** The program's own file could still be replaced between the comparison and the `exec`. With `strace` holding the host in that call, a link to `/bin/false` ended it and its mounts. The file is now opened before the comparison, and started by its descriptor. The successor is told the path, and takes its process's name from that.

**Tests.** `test_a_reload_starts_nothing_that_it_has_not_tried` in `scenarios/nodes/test_reloads.py`, and `test_an_edit_just_before_a_reloads_start_ends_no_mount` in `scenarios/nodes/test_late_edits.py`, where a script in the place of the program makes the edit. `test_a_program_that_is_replaced_in_the_last_instant_ends_no_mount` follows it.

**Cost.** None.

**What is left.** A host of 9e01e68 passes on no bytes. A script in the program's place is started by its path, and what it runs is its own affair.
