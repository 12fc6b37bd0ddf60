# Another front tells of no broken answer

**Found by** a tester of 0.9.

**How it showed.** A server's death broke a port's answer in one front. Commands through a second front then said nothing, in nine sandboxes of nine.

**Cause.** The first front notes the failure in its memory and in a label. The second has the lease cached, and asks only the host.

**Open.** The front could tell the host, which every call asks anyway. That was not tried.

**Test.** None yet.
