# The examples used `--fsync background`

**Found by** the manual's own admission.

**How it showed.** The first Python example used it, and the quick start recommended it, although a crash under it loses writes whose `fsync` has returned.

**Cause.** It makes package managers faster.

**Fix.** No example uses it, and the manual only describes it.

**Cost.** Programs in the examples wait for each `fsync`.

**Test.** None: only the manual changed.
