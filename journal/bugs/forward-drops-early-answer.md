# A forwarded stream dropped an early answer

**Found by** the independent test of containers.

**How it showed.** A service answered and closed before it had read 8 MiB. 42 of 80 answers were lost, and none on direct connections.

**Cause.** A failed send ended both directions at once, at each of three hops.

**Fix.** After a failed send, a hop discards that direction and passes the other on to its end, for up to 30 s. Both clients and the host also let the kernel send what it holds before they reset. Linux tells a reset only once, so after a write has been told, a read finds what looks like a clean end; the socket now remembers that.

**What did not work.** The first test's answer fitted its caller's receive buffer, and so passed although Python did not yet wait. That buffer is now small.

**Test.** `test_an_answer_that_comes_before_the_end_of_its_request_arrives` in `scenarios/sessions/test_forward_endings.py`.

**Cost.** A broken connection can keep its place for 30 s longer.
