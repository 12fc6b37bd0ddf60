# A service that answered before it read was called a closed port

**Found by** a run of the whole suite, in which a new test's service did so.

**How it showed.** A request to a sandbox's port got 502, "port is not open: operation was canceled", from a service that had answered 200. On eight crowded cores that was 9 of 480 requests.

**Cause.** The HTTP library reads before it writes, and takes bytes that precede its request for a fault. They were there if the front had been kept waiting since the stream opened. Our first thought was to have the test's service read first, but `nc -l` with a canned answer is a common way to serve, and a right one would have been scored as closed.

**Fix.** The front reads nothing of the service's until its request has begun to leave.

**Test.** `test_the_next_call_says_if_forklog_has_broken_an_answer_off`, which does not force this race. Under the same load it then passed 400 times of 400.

**Cost.** None.
