# Spaced retries hid a store that refuses every read

**Found by** CI on a slow machine, twice: `test_a_stall_in_an_image_stops_the_clock_and_outlasts_an_upgrade` was killed at its time limit.

**Cause.** A service counted as failing only if its next attempt came within 1 s of the last, which is longer than any backoff. But 503s also space a node's requests out, by up to 2 s. Each such gap began the count afresh, so only 8 of 18 s of refusals stopped the clock. On a quick machine the rest fitted within the test's limit, so it passed although half of the outage was scored.

**Fix.** After a refusal the gap may be 2.5 s. The first form allowed that after any failure. A second reader saw that a program which fills the link could then join its late failures into a stall, and that one failure would mark a host as having lost the store. The test now also demands that 15 s were left out, which failed in six runs of six before the fix. Its store now refuses all of the host's reads. It used to answer the small ones, and by the rule that is no stall.

**Still so.** If a store refuses one object and answers other reads, part of that wait counts against a time limit.
