# The E2B front called a sandbox lost while it was being resumed

**Found by** a tester's races, and then by CI, since the first fix only looked twice.

**How it showed.** Of callers that raced to pause and connect, some heard "has been lost, since its host has failed". The sandbox was sound.

**Cause.** `show` gives a session's new epoch and no holder while that lease is being mounted. The front asked how the lease had ended, and treated "it has not" as "for no known cause".

**Fix.** Only a recorded end says that a sandbox is lost. Until the mount is named, the front waits. A lease that no host could mount is passed over, since it has changed nothing.

**Tests.** `test_callers_that_race_to_pause_and_connect_never_hear_of_a_loss` and `test_a_resume_that_no_host_could_mount_loses_no_sandbox` in `scenarios/e2b/`. With three such races at once, 5 of 5 rounds failed before, and 0 of 26 after.
