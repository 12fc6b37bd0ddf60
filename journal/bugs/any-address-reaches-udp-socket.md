# Any address could reach a container's UDP socket

**Found by** an independent test of containers.

**How it showed.** Once it had sent a datagram, it got those of an address that its `--network` did not list.

**Cause.** The helper passes on whatever comes to its socket, and only outgoing packets were filtered.

**Fix.** The container's namespace drops a packet from any address to which it has no route.

**Test.** `test_only_listed_addresses_reach_a_udp_socket` in `scenarios/test_container_helpers.py`.

**Cost.** None.

**Options that lost, and what is left.** A packet socket of the container's root still sees such a datagram, and so would gVisor's own network. The filter on the helper's end applies to one direction only.
