# While a server was cut off, a dead host's leases never lapsed

**Found by** the author of [the fix that caused it](split-servers-end-healthy-leases.md), who listed it as a cost.

**How it showed.** With one live server parted from the others, calls to a dead host's leases were `unavailable`, and its sessions `held`, until the network was mended or somebody took over.

**Cause.** A doubt in the roster says that an outsider is alive, and not which hosts it hears.

**Fix.** Once a second, such a server writes the hosts that it has lately heard to `cluster/outsiders`. A leader reads that only when a lease would lapse while doubts are coming, and lets it lapse if no outsider names its host. Each word is dated by the roster's revision, which the doubts keep raising, so no clock is compared.

Whatever is unclear keeps the lease, as before: an object that cannot be read, no word since the doubts began, or an outsider that has not yet listened for long enough. That is 30 s and 2 s for each member, since a host tries every member before it comes to an outsider.

**What was rejected.** The list could travel with the doubt. But a member may clear a doubt before the leader has read it, and two outsiders could starve each other of turns. Raising a doubt only while heartbeats arrive is smaller, but one host that depends on the outsider would again keep all dead hosts' leases.

**What is left.** If two outsiders are of different releases, only the newer one's word counts.

**Test.** `a_dead_hosts_leases_lapse_while_an_outsider_speaks_for_a_live_one` in `crates/testbed/sim/tests/lost_hosts.rs`.

**Cost.** Servers need to write one more key. In the first 40 s or so of a split, a dead host's leases still wait. The fourth independent test of the core measured 12 to 47 s. `test_a_killed_hosts_leases_lapse_soon_in_a_split` in `scenarios/nodes/test_partial_splits.py` is expected to fail for that. No shorter wait was tried, since each hole in this one has lost writes.
