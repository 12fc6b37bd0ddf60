# A container gets datagrams from its own host

**Found by** the independent test of containers.

**How it showed.** After it had sent one, the host and a sibling could answer on that port.

**Cause.** The guard checks only what is sent, and the default route defeats `rp_filter`.

**Still open.** No fix was built. The host's addresses change, so the filter of arrivals would have to follow them.

**Test.** `test_no_datagram_comes_from_an_unlisted_address_of_the_host` in `scenarios/confinement/test_helper_bounds.py` is an expected failure.
