# A command's own reads still count as an outage

**Open.** No fix was tried.

**Found by** a review of loosened tests. `test_a_commands_own_reads_do_not_pass_for_an_outage` had stopped checking what its name says.

**How it showed.** Sixteen cold reads filled a link of 8 Mbit/s, which all the nodes and a sound store shared. With a queue of 0.8 s, 5 of 10 commands had `outage_seconds`, from 0.1 to 2.3, on a busy machine. Three of those had over 2 s. By reading, that is enough for the adapters to void a trial, so an agent could lose its 0 in this way. Every command was rightly timed out.

**Cause, by reading.** A service that is silent for 2 s counts as failing, unless the host finds [a sign of life](../silence-and-errors.md). Those probes cross the same full queue, and can be late or lost too. Which service was silent was not established.

**Test.** The same one asserts no `outage_seconds` again, as an expected failure that may also pass. It fails outright if the command is not timed out.
