# A store undid a time that was set later

**Found by** the independent review of mounts.

**How it showed.** A program filled a file through a mapping, set its `mtime`, and unmapped it. The file got the time of the write-back, also in the save.

**Cause.** The host heard of the store after the `utimensat`, and took it for the later change.

**Fix.** Before it sets the `mtime` of a file that is open for reading and writing, the host has all stores written back. A mount that 9e01e68 made knows no open files, and is as it was.

**Test.** `test_a_store_does_not_undo_a_time_that_is_set_later` in `scenarios/mounts/test_lone_mapped_stores.py`.

**Cost.** A flush of the mount for each such call. It was not timed.
