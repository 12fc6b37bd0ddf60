# One task ends its whole Harbor job

**Found by** the independent test of the clients, and the independent test of the known bugs.

**How it showed.** A task with an artifact from a second service, or with an allowlist that one of its phases lacks, made `harbor run` exit with no task scored.

**Cause.** Harbor checks those in the trial's constructor, after the environment's, and nothing catches that.

**Fix.** Those checks are wrapped, and their failure is kept as the trial's refusal. Comparing the phases' networks in the adapter would have refused tasks that run today, since Harbor adds the model's host to only one of them until it knows that they cannot change.

**Test.** `test_no_later_check_of_harbors_ends_the_job`.
