# A stall within the host timeout takes a team past its limit

**Found by** a tester of 0.8.

**How it showed.** A team with a limit of 2 had two leases with `--host-timeout 1h`, and their host froze. After 616 s two queued resumes were let in. All four leases worked once the host woke.

**Cause,** by reading. `Places::expire` forgets a silent lease after 600 s, whatever its own timeout is.

**Open.** No fix has been tried. A place could last until the lease's timeout has passed too, and the commit that forgets it could end the lease.

**Test.** None, since it takes eleven minutes on real processes. The simulation's clock would suit it.
