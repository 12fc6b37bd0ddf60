# Four tests of commands' clocks had been loosened

**Found by** a comparison of the tests with those of 0.5.

**Cause.** [A fixed price for waiting](../price-of-waiting.md) made a waiting command take far longer to reach its limit, and the tests were changed with it, by more than that needed.

**Fix.** All are in `scenarios/outcomes/test_command_clocks.py`. The runs were on 32 cores with a load average of 115 to 180.

| test | now | runs that passed |
|---|---|---|
| a slow store stops the clock | a limit of 6 s again, and not 9 | 11 of 11 |
| a command that fills the link | on the narrow link, a limit of 30 s and a timeout of 10 s again. The very narrow one, which 0.5 failed, is unchanged | 11 of 11 |
| own reads and a slow store | the idle command is back beside the busy one, with its old limits, and one try in place of three | 10 of 10 |
| own reads and an outage | it asserts no `outage_seconds` | it shows [an open bug](own-reads-count-as-an-outage.md) |

**What failed.** We took the timeout for the strict part, and gave the very narrow link 10 s too, with its limit of 10 s. In 1 of 11 runs its command was then `interrupted`. A command may be held for the longer of its limit and its timeout, so that allowed 10 s where 0.5 had allowed 30. On that link a pack drains from the buffers unseen for between 4 and 7 s: a timeout of 4 s interrupted the command and one of 7 s did not, in 0.6 as well. Each stall of the machine comes off the rest. That probably also explains the failure on [a machine that had slowed down](../parallel-tests.md), which can still happen. A limit of 30 s would take that link nearly five minutes, and was not tried.

**Cost.** The idle command takes one worker three minutes.
