# A slow upgrade stopped no clock, and erased earlier stalls

**Found by** a tester of 0.8.

**How it showed.** A host's new program took 4 s to start. A right command was `timed_out` with no stall, and `lease_outage_seconds` went back to 0.

**Cause.** The first look at the leases listed only those that were mounted, and inherited ones were not yet. It credited the standstill to none, and dropped their counts.

**Fix.** It takes the leases from the host's table.

**Test.** `test_a_slow_upgrade_is_a_stall`.

**Cost.** None. A look no longer builds a status report.
