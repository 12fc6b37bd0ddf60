# SIGTERM during an upgrade killed the host, or was forgotten

**Found by** the independent tests of mounts and of operators' tools.

**How it showed.** Of 136 signals sent up to 80 ms after `SIGUSR2`, 24 killed the host with its leases unreleased, and one was ignored.

**Cause.** An `exec` makes a caught signal fatal again, and a signal that was caught just before it is known only to the old program.

**Fix.** A blocked signal stays pending through an `exec`, so the thread that calls it blocks the three that stop a host. The suggested
fix ended there, but the kernel gives a signal to any thread that has not blocked it. So the handler itself notes each one, and
passes it on to that thread. The new program unblocks them before it starts a thread, since threads and children inherit the mask.
If one came earlier, there is no `exec`.

**Cost.** None. The hand-over *from* 9e01e68 is made by that program, and keeps the gap.

**Test.** `a_stop_that_comes_during_the_exec_saves_and_releases_every_mount` in `cli/upgrades`, where a script in the new program's
place sends the signal.
