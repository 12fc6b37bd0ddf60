# A full pause silently dropped a process that had just started

**Found by** a tester of 0.9.

**How it showed.** One thread paused a sandbox while another started a job. Both succeeded, and the sandbox woke without the job in 7 of 16 tries.

**Cause.** The front surveys, writes the phase and then pauses, and commands get in until the last step.

**Fix.** A host surveys as it pauses any lease that has confirmed a background command, once no other can start. The lease's end keeps that, and `connect` asks for `on_resume="reboot"` if it names anything, as after a pause at the timeout.

**On the way.** Refusing the pause instead would need the phase to be written back, which another front may have acted on.

**Test.** `test_a_process_that_slips_into_a_pause_is_not_dropped_silently`.

**Cost.** A second survey and a row for each pause of a sandbox that has run a command. The host waits a second at most for it.
