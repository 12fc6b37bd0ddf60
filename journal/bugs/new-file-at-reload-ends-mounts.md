# A file that appeared in a reload's last instant ended the mounts

**Found by** a review of the fix that gave a trial and its heir one snapshot of the settings.

**How it showed.** An empty `tls.pem` was made between the old program's end and the new one's start, which then stopped.

**Cause.** The snapshot left out files that were missing.

**Fix.** It records that they are missing.

**Test.** The `certificate` case of `test_an_edit_just_before_a_reloads_start_ends_no_mount` in `scenarios/nodes/test_late_edits.py`.

**Cost.** None.
