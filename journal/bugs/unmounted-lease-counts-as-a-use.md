# A lease that was never mounted kept a session from moving

**Found by** a tester of 0.8.

**How it showed.** A drained workspace's move committed to a host that had just died. The client gave that key up, and every later move was `held`, because the session "has been used".

**Cause.** `same_session` needed the named lease to be the session's newest.

**Fix.** It passes over later leases that nobody was given, and takes the place from the newest of them.

**Test.** `a_lease_that_was_never_mounted_is_no_use_of_its_session`, in `sim/moves`.

**Cost.** None.
