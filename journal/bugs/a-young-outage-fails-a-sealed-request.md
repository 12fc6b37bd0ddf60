# A command that gave up early in an outage was scored

**Found by** a tester of 0.8.

**How it showed.** The store was cut off for 8 s. A sealed command synced, its request timed out after 1.5 s, and it exited 1 with no stall.

**Cause.** `Clock::stop` took one reading as the command exited. The silence was still in doubt then, and was dropped.

**Fix.** If the present silence has held the lease's traffic, `stop` waits until it ends or proves to be a stall. Two calls used `stop` only to read the lease's stalls, and a tester found that `services` then failed as a killed command. They now take one reading and judge nothing (`test_services_are_listed_as_an_outage_begins`).

**Test.** `test_a_command_that_gives_up_early_in_an_outage_has_no_score`.

**Cost.** The outcome can wait 10 ms longer than the save for which the gate held it anyway.
