# Under restarts, a term of 30 s lasted over 45

**Found by** the simulation, whose test was then marked as an expected failure. The same test on the real program had only a few seconds to spare.

**How it showed.** A server restarted every 3 s, and took about a second each time.

**Cause.** The clock that leaders hand on ran only while one led. It stood still for a quarter of the time.

**Fix.** A leader records its address with the clock. If the next has the same address, the two processes cannot have overlapped, so the new one also counts the time that it took to start. It counts at most 2 s, since a longer start is an outage, and at most half of the time that it has then led.

**What was rejected.** The time of day would give the whole gap, but a server whose clock is ahead would end terms early. Counting any new leader's start would count twice the time for which the old one still led.

**What is left.** The first leader stores no clock, so its time is lost, and so is the wait for the next heartbeat.

**Test.** `a_term_ends_although_its_server_keeps_restarting_and_a_renewed_one_does_not` in `crates/testbed/sim/tests/lost_hosts.rs` now allows 40 s. In its 24 seeds the term ends after 34.8 to 37.9 s.

**Cost.** One more small row is written with the clock.
