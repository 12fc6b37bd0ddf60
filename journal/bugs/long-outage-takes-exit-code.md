# A long outage takes a command's exit code away

**Found by** a comparison of the promises with the manual.

**How it showed.** A command with a time limit waited in `fsync` while the store held its pack. After `--timeout` it was killed as `interrupted`, although its lease went on. The promise lets only the end of a lease or a frozen host do that.

**Cause.** An outage stops a command's clock for at most `--timeout`, so that a time limit always returns. Damaged data, and a container, sandbox or shim that is killed from outside, also give `interrupted`.

**Why 0.5 left it.** In an outage with no end, a call cannot both return and give the code of a command that has yet to exit. A longer `--timeout` chooses the second. Whatever bound makes a time limit return, a longer outage takes the code away, so no fix keeps both promises. The bound could be put off until the time limit has passed as well. But the manual of 9e01e68 says that the command is killed at `--timeout`, and `an_outage_of_the_store_stops_the_clock_until_the_timeout` holds it to that. After the other failures there is no undisturbed code to give.

**Fix.** With [the price of waiting](../price-of-waiting.md), a command is `interrupted` only after no progress for the longer of `--timeout` and its time limit.

**Test.** `test_a_long_outage_takes_no_exit_code_away` in `scenarios/outcomes/test_long_outages.py`.
