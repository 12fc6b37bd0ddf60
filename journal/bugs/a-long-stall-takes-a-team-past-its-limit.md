# A stall within the host timeout takes a team past its limit

**Found by** a tester of 0.8.

**How it showed.** A team with a limit of 2 had two leases with `--host-timeout 1h`, and their host froze. After 616 s two queued resumes were let in. All four leases worked once the host woke.

**Cause,** by reading. `Places::expire` forgets a silent lease after 600 s, whatever its own timeout is.

**Fix.** A silent lease counts for ten minutes or its host's timeout, whichever is longer. It costs one read of the lease's terms as it falls silent.

**Test.** `a_silent_hosts_lease_counts_for_as_long_as_it_cannot_lapse` in `sim/sharing`.
