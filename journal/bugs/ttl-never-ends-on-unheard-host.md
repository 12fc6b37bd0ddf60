# A term did not end on a host that reached only the store

**Found by** the independent test of the fixes to leases and saves. [Signs of life](outage-of-all-servers-ends-healthy-leases.md) brought it in.

**How it showed.** A host was cut off from its servers. A session whose `--ttl` had run out stayed `held` until the cut ended.

**Cause.** An expiry is a pause, which waits for the host's last save, and the host's signs keep the lease from lapsing. A leader also forgot the term of a lease that it had not heard of for a minute, and a new leader learned terms only from heartbeats.

**Fix.** An expiry promises both to save and to free the session, and here it cannot do both. So it waits for the host for as long as nobody needs the session. A `resume`, `merge` or `delete` does not wait: it takes a lease whose expiry is committed, if the host has been unheard for 7 s and does not answer. The ending is that of a lost host, so a bare fork is `held` until a resume. A leader now keeps a running term however silent its host is, and a new leader learns it at the first such call.

**A second fix.** An independent test found `delete --label` still `held`, since clients look at `live` first. Listings now show such a lease as not live, and teach a new leader its term too. And the first fix took only a silent host, not one behind a firewall that rejects. Our tests dropped packets, and only the finder's own script showed that.

**What was rejected.** Letting the lease lapse at its expiry would drop unsaved writes in every long outage of the servers, although nobody was waiting for those sessions.

**Tests.** `test_a_term_ends_on_a_host_that_reaches_only_the_store` in `scenarios/nodes/test_partial_splits.py`. `a_term_on_an_unheard_host_ends_only_unrenewed_and_for_a_caller_who_needs_the_session` in `crates/testbed/sim/tests/signs_of_life.rs` adds renewals, a long term, new leaders and a host that returns.

**Cost.** A dead host's leases stay in their leader's memory until their terms are over.
