# A resume that mounted nowhere was `fenced` on its repeat, if its leader died just then

**Found by** a lead from a review, and then shown on the real program.

**How it shows.** The host had no mount directory, and the leader was killed at the second commit of the `resume`. A repeat of the key was `fenced`, although the promise is that it acquires again. A kill at the first, third or fourth commit did no harm. Nothing is lost, and a new key works.

**Cause.** The host gives the lease back with `host/abandon`, which does not know the key. Only the leader's next commit marks the key's lease as given up.

**Fix.** Each lease's end now records its cause, and the commit of `host/abandon` records that this one was never mounted. A repeat takes that for given up. If a repeat is about to be told `fenced` for such a lease, the same commit changes the cause to a plain failure, so that `fenced` stays final.

**What would not do.** A repeat could take a lease that has neither a `Lost` nor a `Released` row for given up. But a failed resume after a lost lease has a `Lost` row, and a lease that ended before there were such rows has none, so it would get a second mount.

**Test.** `test_a_resume_that_mounted_nowhere_can_be_repeated_after_a_crash` in `scenarios/sessions/test_unfinished_resumes.py`.
