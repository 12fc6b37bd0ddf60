# A commit that the store never answers passes for no stall

**Found by** the tester of the fix for slow commits, which brought it.

**How it showed.** A proxy held one shard's slots for 8 s, and passed all else. A command that synced was `timed_out` with no outage. Release 0.8 stops its clock.

**Cause,** by reading. A leader vouches for its store once the log's bucket has taken any write, its own probe included, until the slot's write has timed out.

**Open.** No fix has been tried. It could refuse to vouch once a small slot is far later than the probe, or the host could count the whole wait when that write fails.

**Test.** None yet.
