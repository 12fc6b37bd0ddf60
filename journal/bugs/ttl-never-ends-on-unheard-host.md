# A term does not end on a host that reaches only the store (open)

**Found by** the independent test of the fixes to leases and saves. [Signs of life](outage-of-all-servers-ends-healthy-leases.md) brought it in.

**How it shows.** A host is cut off from its servers. A session whose `--ttl` has run out stays `held` until the cut ends.

**Cause.** An expiry is a pause, which waits for the host's last save, and the host's signs keep the lease from lapsing.

**What was done.** Nothing. Ending the lease would drop writes that an expiry promises to save, so one of the two promises must yield.

**Test.** The expected failure `test_a_term_ends_on_a_host_that_reaches_only_the_store` in `scenarios/nodes/test_partial_splits.py`.
