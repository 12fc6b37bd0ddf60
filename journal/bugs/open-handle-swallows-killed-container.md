# A command that nobody read hid its container's death

**Found by** the independent test of clients.

**How it showed.** In `with workspace.start(server): workspace.exec(test)`, the container was lost before the test. That ran in a new one and exited with 1, and nothing was raised.

**Cause.** A loss counted as told once it was in some command's outcome, whether or not anybody asked for that. The same held for a kill for the host's memory, for damage, and for a killed shim, where the kill at the end of the block counted.

**Fix.** Such a loss stays due to the next command until an outcome with it has been sent. [A read that was given up](timed-out-read-swallows-a-loss.md) does not count.

**Test.** `test_only_an_outcome_that_is_read_tells_of_a_loss` in `scenarios/outcomes/test_unheard_losses.py` has the killed container. The other forms have no test of their own.

**Cost.** A command that comes before the running one's caller has asked is `interrupted` too.
