# While a server was cut off, a dead host's leases never lapsed

**Found by** the author of [the fix that caused it](split-servers-end-healthy-leases.md), who listed it as a cost.

**How it showed.** With one live server parted from the others, calls to a dead host's leases were `unavailable`, and its sessions `held`, until the network was mended or somebody took over.

**Cause.** A doubt in the roster says that an outsider is alive, and not which hosts it hears.

**Fix.** Once a second, such a server writes the hosts that it has lately heard to `cluster/outsiders`. A leader reads that only when a lease would lapse while doubts are coming, and lets it lapse if no outsider names its host. Each word is dated by the roster's revision, which the doubts keep raising, so no clock is compared.

Whatever is unclear keeps the lease, as before: an object that cannot be read, no word since the doubts began, or an outsider that has not yet listened for long enough. That is 30 s and 2 s for each member, since a host tries every member before it comes to an outsider.

**What was rejected.** The list could travel with the doubt. But a member may clear a doubt before the leader has read it, and two outsiders could starve each other of turns. Raising a doubt only while heartbeats arrive is smaller, but one host that depends on the outsider would again keep all dead hosts' leases.

**What is left.** If two outsiders are of different releases, only the newer one's word counts.

**Test.** `a_dead_hosts_leases_lapse_while_an_outsider_speaks_for_a_live_one` in `crates/testbed/sim/tests/lost_hosts.rs`.

**Cost.** Servers need to write one more key. A host that is merely silent still keeps its leases for some 40 s.

**A host whose port refuses** waits less: 7.1 to 9.8 s over 8 seeds of `a_killed_hosts_leases_lapse_soon_in_a_split`. The long wait had also covered for not knowing how old a word was. Now a leader notes the roster's revision as it reads, so a word with a later revision was written after that moment. Words give each host's silence. The lease lapses once every word dates from a full lease term into the host's silence, and none has heard it for a term.

Hosts could instead write their own signs of life to the store. That needs new rights for their keys, and fails a host that has lost the store as well.

The price is that a live host loses its leases if a firewall rejects the members' calls to it, the servers are split, and it also takes over 7 s to reach an outsider. `a_host_that_members_find_refusing_keeps_its_leases_through_an_outsider` has the first two.
