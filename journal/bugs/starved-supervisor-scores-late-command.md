# A command that held up its supervisor was scored past its limit

**Found by** the independent test of sandboxes and gVisor.

**How it showed.** A sandboxed command moved its parent to the idle class on a busy core, worked for 8 s under a limit of 2 s, and was scored as exit 0. Under gVisor, stopping the parent and process 1 did the same.

**Cause.** After the limit, `Supervisor::wait` took any exit that was reported within 15 s for an end at the last moment.

**Fix.** The verdict stands once the clock has run out. A late exit only means that the supervisor has killed nothing, so the rest is killed by its mark.

**Test.** `test_an_exit_that_is_reported_late_is_not_scored` in `scenarios/outcomes/test_final_clocks.py`. It stops the supervisor from outside, since starving it works only by chance.

**Cost.** A command that exits just in time is `timed_out` if its supervisor gets no core until after the limit.
