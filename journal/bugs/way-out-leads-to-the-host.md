# `--network out` reached the host's own addresses

**Found by** the developers.

**Cause.** The helper connects from the host's network namespace, to any address but the loopback's and link-local ones. It stayed open through 0.5, because the manual promised it and a model's proxy on the host relies on it.

**Fix.** When a container with the way out starts, the shim lists the host's addresses. The routes refuse them and the packet filter drops them, unless the session names them too, as in `out,10.0.0.5`. The adapters take such addresses from `FORKLOG_HOST_ADDRESSES`. Routes and filter also stop three metadata addresses outside 169.254/16, which sandboxes' routes refuse as well. A name server at any of these is reached through the helper. The three were checked by reading routes and by running the filter on a pair of local sockets, and on no cloud.

**Options that lost.** A new kind of network for `out` with a list would have changed the stored format. `out` in a list is stored as `0.0.0.0/0`, which every release can read. The kernel's local routes would show more addresses than its interfaces do, but a transparent proxy's local default route would then close the whole way out.

**What is left.** An address that the host gains after the container's start can be reached, and so can one that a router or a cloud translates to the host's. Other nodes of the cluster are not the host. A sandbox still reaches the machine. That and the gained address have expected failures in `scenarios/confinement/test_host_addresses.py`.

**Tests.** `test_the_way_out_does_not_lead_to_the_host` in `scenarios/confinement/test_host_addresses.py`, and `crates/cli/tests/remote/network.rs`. Several tests had used the host's own address to stand for the outside, and now name it or use a second namespace.
