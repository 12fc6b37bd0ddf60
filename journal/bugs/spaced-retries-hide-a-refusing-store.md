# Spaced retries hid a store that refuses every read

**Found by** CI on a slow machine, twice: `test_a_stall_in_an_image_stops_the_clock_and_outlasts_an_upgrade` was killed at its time limit.

**Cause.** A service counted as failing only if its next attempt came within 1 s of the last, which is longer than any backoff. But 503s also space a node's requests out, by up to 2 s. Each such gap began the count afresh, so only 8 of 18 s of refusals stopped the clock. On a quick machine the rest fitted within the test's limit, so it passed although half of the outage was scored.

**Fix.** After a refusal the gap may be 2.5 s. The first form allowed that after any failure. A second reader saw that a program which fills the link could then join its late failures into a stall, and that one failure would mark a host as having lost the store. The test now also demands that 15 s were left out, which failed in six runs of six before the fix. Its store now refuses all of the host's reads. It used to answer the small ones, and by the rule that is no stall.

**A second reading** of both changes found the count right for the store. The longer gap also applies to a leader, whose calls are not spaced. If a refused call is never repeated, the next one within 2.5 s passes for a stall until it is answered. That needs a call's last try to be its only refusal, and was left.

**One object.** A store that refused one object and answered other reads was still mostly scored, since each answer ended the silence: 1.3 s of 6.5 were left out. Now a transfer that has been refused promptly ten times in a row, for a second or more, is a stall by itself. A program can get a store to throttle it, but that refuses at random, and the host slows down until about one request in twelve is refused. Even at one in two, ten in a row befall one transfer in a thousand. The test is `test_a_store_that_refuses_one_object_stalls_its_reader`. Its case with three hosts passed before too.

`test_a_siblings_wait_in_an_image_extends_no_time_limit` had the same fault as the first test, and could pass with no stall at all. It now demands that the reader was stalled for the whole of the sleeper's run.
