# A container gets datagrams from its own host

**Found by** the independent test of containers.

**How it showed.** After it had sent one, the host and a sibling could answer on that port.

**Cause.** The guard checks only what is sent, and the default route defeats `rp_filter`.

**A wrong guess.** It seemed that a filter would have to follow the host's addresses as they change. It need not: whatever a machine sends to itself arrives through its loopback device.

**Fix.** Before a helper's socket first sends, the guard gives it a filter. Of what comes through the loopback, that passes only a listed address's datagrams and those from port 53. Two siblings may both list the host, and then have the same source address. So the guard gives a helper's datagrams to its own machine a time to live of 251, and the filter drops those. A mark would have needed privilege, and a time to live of 1 would have broken a port that the host forwards elsewhere.

**Test.** The last two in `scenarios/confinement/test_helper_bounds.py`.

**Cost.** A program on the host that sends with a time to live of 251 is not heard.
