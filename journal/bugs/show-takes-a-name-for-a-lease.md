# `show` took a base's name for a lease

**Found by** a review of `show LEASE`, before its release.

**How it showed.** A base may be named `l-0-50-1-1`, and `forklog show` of that name said that there is no such lease.

**Fix.** `show` looks for a base of that name if the caller has no such lease. Refusing such names would not help the bases that have one already.

**Test.** `test_a_base_that_is_named_like_a_lease_is_shown` in `scenarios/sessions/test_lease_causes.py`.
