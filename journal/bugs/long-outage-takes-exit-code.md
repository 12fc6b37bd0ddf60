# A long outage takes a command's exit code away

**Found by** a comparison of the promises with the manual.

**How it showed.** A command with a time limit waited in `fsync` while the store held its pack. After `--timeout` it was killed as `interrupted`, although its lease went on. The promise lets only the end of a lease or a frozen host do that.

**Cause.** An outage stops a command's clock for at most `--timeout`, so that a time limit always returns. Damaged data, and a container, sandbox or shim that is killed from outside, also give `interrupted`.

**What is left.** It is open, and no fix was tried. In an outage with no end, a call cannot both return and give the code of a command that has yet to exit. A longer `--timeout` chooses the second. After the other failures there is no undisturbed code to give.

**Test.** `scenarios/test_long_outages.py` has the expected failure, for the outage.
