# A frame that was held long ago took a later command's score

**Found by** a tester of the fixes for held frames.

**How it showed.** One command synced and downloaded on a slow store. A later one only slept, while the store was out for a neighbour, and was killed since "a stall held back its container's network".

**Cause.** While all is calm the host looks at no lease, so the waits that were in doubt in the last short silence stayed. The next silence then turned a tenth of a second of them into a stall.

**Fix.** The first calm look clears every doubt.

**Test.** `test_a_frame_that_once_waited_voids_no_later_command`.

**Cost.** One pass over the leases after each silence.
