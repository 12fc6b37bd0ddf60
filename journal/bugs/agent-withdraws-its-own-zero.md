# A Harbor agent could turn its 0 into no score

**Found by** the independent review of the rule that a disturbed trial has no score, which caused it.

**How it showed.** An agent nested 30 directories with long names in its logs. The trial had no valid reward, where three directories gave a valid 0.

**Cause.** Every exception in a download counted as forklog's doing, even `ENAMETOOLONG` on the trainer's disk.

**Fix.** A download unpacks the archive itself, with no owners, xattrs or staging directory. It passes over a path of over 3,500 bytes, and a member that this machine's file system cannot hold.

The review of this fix found another way: BusyBox's `touch` refuses a log's time of -1 when Harbor uploads it again. Uploads now keep times within 1970 and 2106 (`test_an_odd_time_does_not_void_an_agents_zero`).

**The other ways** to lose a reward gain an agent nothing under the trainer's rule in python.md, which gives the lowest reward to every trial that has none and was not disturbed. Tests check that for a later step's setup, user and health check (`test_an_agent_gains_nothing_by_breaking_a_later_step`), for downloads that would fill the trainer's disk (`test_artifacts_that_each_fit_do_not_fill_the_disk_together`), and for a missing or oversized file that Inspect's scorer reads (`test_jobs_under_faults.py`). What an agent's own harness writes to the trainer's disk is not bounded, as under Docker.

**Test.** `test_a_long_path_does_not_void_an_agents_zero` in `scenarios/adapters/test_harbor_transfers.py`.

**Cost.** Such files are missing from the copy.
