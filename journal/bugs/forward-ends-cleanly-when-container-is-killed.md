# A forwarded stream ended cleanly when its container was killed

**Found by** the independent test of containers.

**How it showed.** The caller got 1,000 of 2,000 bytes and an ordinary end.

**Cause.** The kernel closes a killed process's sockets in the ordinary way, and the check after the last byte looked only at the lease.

**Fix.** Each container has a random number, which comes with the socket. At the end of the stream the host asks the shim whether that container is alive.

**Test.** `test_a_killed_container_resets_its_connections` in `scenarios/sessions/test_forward_endings.py`.

**Cost.** One local call for each connection.
