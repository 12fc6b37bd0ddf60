# A loss that had been told hid a later one

**Found by** a review of [the fix for outcomes that nobody reads](open-handle-swallows-killed-container.md).

**How it showed.** A server ran as a command that nobody read. A second command met damaged data and was `interrupted`. The container was then killed, and the third command ran in a new one and was scored.

**Cause.** Two commands can end by one death, and the second must not make it due again. The shim decided that by a single count: a command noted no loss if any had been told since its start. That took every later loss for the same one.

**Fix.** Each loss says which it is: a container's count of kills for the host's memory, or its death, or the workspace's count of errors for damage. Whoever finds a loss notes it, however often, and an outcome tells only of its own.

By reading, that closes two more gaps. A refusal, as for a missing directory, counted as telling of a loss that it did not mention. And a death was marked as told a moment before it was noted, so a command could start in between.

**Tests.** `test_an_earlier_loss_hides_no_death` in `scenarios/outcomes/test_unheard_losses.py` fails without the fix. The test after it guards against telling twice.

**Cost.** None is known.
