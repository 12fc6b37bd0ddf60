# A Harbor agent could turn its 0 into no score

**Found by** the independent review of the rule that a disturbed trial has no score, which caused it.

**How it showed.** An agent nested 30 directories with long names in its logs. The trial had no valid reward, where three directories gave a valid 0.

**Cause.** Every exception in a download counted as forklog's doing, even `ENAMETOOLONG` on the trainer's disk.

**Fix.** A download unpacks the archive itself, with no owners, xattrs or staging directory. It passes over a path of over 3,500 bytes, and a member that this machine's file system cannot hold.

The review of this fix found another way: BusyBox's `touch` refuses a log's time of -1 when Harbor uploads it again. Uploads now keep times within 1970 and 2106 (`test_an_odd_time_does_not_void_an_agents_zero`).

**What is left.** An agent can still void its trial by filling the trainer's disk, from reading by removing `touch`, or by passing the documented limits on a file or on output.

**Test.** `test_a_long_path_does_not_void_an_agents_zero` in `scenarios/adapters/test_harbor_transfers.py`.

**Cost.** Such files are missing from the copy.
