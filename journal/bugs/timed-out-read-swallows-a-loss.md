# A read that had timed out swallowed a container's death

**Found by** the independent test of clients.

**How it showed.** After `server.read(timeout=0.1)` the container was killed. The next `exec` ran in a new one, and returned a plain failure.

**Cause.** Python leaves such a read running, and the shim counted its answer as telling of the loss. [The earlier fix](open-handle-swallows-killed-container.md) raised it at the end of a `with` block, which is too late.

**Fix.** Every read of a handle says `peek`, and tells of nothing. When `read` is about to raise `Interrupted`, it reads once more without that.

**Option that lost,** by reasoning. The client could keep unheard losses and raise them from its next call. That misses an answer that is still on its way, and a command of another process.

**Test.** `test_a_read_that_was_given_up_tells_of_no_loss` in `scenarios/outcomes/test_unheard_losses.py`.

**Cost.** One more call after a loss. A handle needs a cluster that knows the field.
