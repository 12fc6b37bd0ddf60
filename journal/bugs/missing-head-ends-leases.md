# A shard whose head was missing for a while ended its writers' leases

**Found by** the review of the design, as a lead, and shown by a later independent test.

**How it showed.** The store said that a shard's head was missing while its server restarted. Leases that saved in those seconds ended, and dropped their unsaved writes. The shard then opened whole.

**Cause.** A closed shard gave its `corrupt` to every caller, and a host took that for the end of its lease.

**Fix.** It was cured with [the damaged replies in a failover](damaged-replies-in-failover-end-leases.md): a closed shard answers hosts with `unavailable`. A host now also [waits out `corrupt`](seed-without-scheme-ends-leases.md) from a server that does not.

**Test.** `test_a_lease_outlasts_a_closed_shard` in `scenarios/stores/test_missing_objects.py`, which fails on 9e01e68.

**Cost.** `fsync` waits for the shard.
