# Stalled connections fill a server's sockets

**Found by** the independent stress test.

**How it showed.** 256 connections to services that did not read held 1.2 GiB there.

**Cause.** The streams have no window, and nothing bounds their sockets' buffers.

**Fix.** Both ends of a stream's connection fix their sockets' buffers, at 192 KiB each way as the kernel counts. A WebSocket hides its socket, so the listener passes the descriptor's number along with each request. It is used only after the upgrade, when the stream owns that socket.

**Test.** `test_a_stalled_connection_takes_little_of_its_servers_sockets` in `scenarios/sessions/test_forward_endings.py`.

**Cost.** One connection carries at most one buffer for each round trip, which slows a distant caller.
