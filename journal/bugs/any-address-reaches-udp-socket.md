# Any address could reach a container's UDP socket

**Found by** an independent test of containers.

**How it showed.** Once it had sent a datagram, it got those of an address that its `--network` did not list.

**Cause.** The helper passes on whatever comes to its socket, and only outgoing packets were filtered.

**Fix.** The container's namespace drops a packet from any address to which it has no route.

**Test.** `test_only_listed_addresses_reach_a_udp_socket` in `scenarios/confinement/test_container_helpers.py`.

**Cost.** None.

## A packet socket still saw them

**Cause.** It gets a packet before the routes do, and the filter on the helper's end applies to one direction only.

**Fix.** Under a list of networks, an XDP program on the container's interface drops IPv4 packets from other addresses. It runs before packet sockets, and the container has no right to remove it.

**Options that lost.** A filter of `tc` runs after packet sockets. Taking those or raw sockets away would break `tcpdump` and `ping`.

**Test.** `scenarios/confinement/test_packet_sockets.py`.

**Cost.** The kernel copies each large packet once more. A host that may not load XDP programs starts no container that has a list.
