# Hosts that no server heard lost their leases

**Found by** the independent test of histories. Two more forms had been admitted under "What is left" in [rejected-port-ends-live-lease](rejected-port-ends-live-lease.md) and [slow-store-split-takes-healthy-lease](slow-store-split-takes-healthy-lease.md), and the test of known bugs showed both.

**How it showed.** All servers were cut off from the hosts for 12 s. A plain `delete` deleted a mounted session, a plain `resume` took one, and a `sync` ended its own lease. A firewall that rejected for 4 s did the same, and so did a split whose dropped server took 4 s at the store.

**Cause.** A server took silence for death unless one of several special cases applied: a silent peer, a recent drop, a doubt in the roster, a dropped server's list of hosts. Each was a guess at whether some other server might hear the host. None asked the host, and a verdict that was reached without the store was committed when the store came back.

**Fix.** The host speaks for itself, and all those cases are deleted. [architecture.md](../../docs/architecture.md#hosts) has the rule. The parts that are not obvious:

- A server's answer is not enough for a host to keep quiet. The answer now waits for the relay, and says whether every member has the heartbeat. A server whose last read of the roster is over 2 s old never says so, since it may have been replaced.
- A sign states when the next is due, so hosts can back off without a server's guessing. Heartbeats state it too. Otherwise a server that heard a host until a moment ago would expect a sign in 3 s, from a host that has backed off for another server's sake.
- Each sign has a key of its own. With one key for each host, a write that the store applies late would replace a newer sign, and a late delete would remove one.
- An idle server only reads, so it cannot know that the store has been refusing writes. While it misses a host it writes once a second, and only four in a row count. After a failure it waits 3 s before counting.
- A `sync` or `pause` looks again under the session's lock before it ends a lapsed lease.

**What was dropped.** A lease used to lapse after 3 s if the host's port refused connections. A sign cannot beat that when the store takes a second, or when the firewall rejects the store's packets too. So refusal now counts as silence.

**What failed.** At first a lone server answered a host's first heartbeat at once, having nobody to relay it to. The 5 ms that it used to wait had let hosts that start together learn of each other, and five seeds of the simulation then read up to 2.7 times the distinct bytes, or collapsed. That wait is back.

**What is left.** A host whose own writes take over 4 s, while the servers' are quick and none hears it, is taken for dead. A plain `resume` does not look again after its trial mount on the new host.

**Tests.** `crates/testbed/sim/tests/signs_of_life.rs`. Four tests that demanded the early lapse now demand the term: `a_killed_host` and the split in two in `sim/tests/lost_hosts.rs`, and two of a refusing host in `server/tests/sessions/leases.rs`.

**Cost.** In the simulation, a killed host's caller runs again after 6.9 s in the median of 30 seeds, and 7.7 s at worst. The promise was 4 s. A host that reaches only the store keeps its sessions until a takeover or a forced delete. The answer to a heartbeat waits up to 0.1 s for its batch. Each silent host costs every server about seven empty writes, shared among hosts that go silent together. The protocol between nodes and the stored format both have a new version, so the whole cluster stops for the upgrade.
