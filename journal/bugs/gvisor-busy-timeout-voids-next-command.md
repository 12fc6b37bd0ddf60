# Under gVisor, a busy timeout voided the next command

**Found by** the independent test of sandboxes and gVisor.

**How it showed.** 150 busy processes on half a core ran 15 s past their limit, and the next command was `interrupted`.

**Cause.** The supervisor starved, so the shim killed the container. It still counted as alive while it died, and was given the next command.

**Fix.** A container is dead from the moment at which the shim kills it.

**Test.** `test_a_busy_timeout_under_gvisor_voids_no_later_command` in `scenarios/outcomes/test_final_clocks.py`.

**Cost.** The container is still lost, after 15 s, as the manual says. Lifting its quota during the kill might save it, and was not tried.
