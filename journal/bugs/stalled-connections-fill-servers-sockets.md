# Stalled connections fill a server's sockets

**Found by** the independent stress test.

**How it showed.** 256 connections to services that did not read held 1.2 GiB there.

**Cause.** The streams have no window, and nothing bounds their sockets' buffers.

**Still open.** No fix was built. The socket is out of reach once a request has become a WebSocket, and a fixed buffer would slow a distant caller.

**Test.** `test_a_stalled_connection_takes_little_of_its_servers_sockets` in `scenarios/sessions/test_forward_endings.py` is an expected failure.
