# `get` refused a writable file that it could not rename over

**Found by** an independent review of the fixes.

**How it showed.** It failed on a file in a directory that the caller could not change, and on a mount point.

**Cause.** [The fix of a failed `get`](failed-get-destroys-destination.md) knew only how to rename.

**Fix.** Such a file is written in place, after its room has been reserved.

**Test.** `test_get_writes_a_file_that_is_a_mount_point` in `scenarios/transfers/test_transferred_rights.py`.

**Cost.** A crash, or a full file system that cannot reserve room, can leave such a file half written.
