# One refused connection crashed a container's network

**Found by** the independent test of containers.

**How it showed.** With 40 connections still opening, one to the host's own address aborted `slirp4netns` with "double free or corruption". The container was killed, and a failing command was `interrupted`, so any agent could void its score. The helper runs as root, outside the container.

**Cause.** The guard failed a forbidden `connect` at once with `ECONNREFUSED`. In libslirp's `tcp_input`, that errno alone passes the SYN's buffer to `tcp_respond`, whose `ip_output` takes it over, and the function then calls `m_free` on it as well. Up to `MBUF_THRESH`, 30 buffers, a freed one goes to a list and the second free does nothing. Past that it goes to the allocator. The source of both 4.7.0 and 4.9.1 has this.

Others rarely meet it, since Linux answers a non-blocking `connect` with `EINPROGRESS` and reports a refusal later, which takes another path.

**Fix.** The guard answers `EHOSTUNREACH`, for which the helper makes a new ICMP packet. Sandboxes share the guard.

**Test.** `test_a_refusal_beside_opening_connections_spares_the_helper` in `scenarios/confinement/test_network_guard.py`.

**Cost.** A command sees "no route to host" where it saw "connection refused".

**What is left.** From memory of the kernel, a security module that drops the SYN, such as SELinux with packet labels, can also make `connect` fail at once with `ECONNREFUSED`. That was not tried.
