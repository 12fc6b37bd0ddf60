# Leaving `async with` under anyio's cancellation paused nothing

**Found by** the third independent test of clients.

**How it showed.** After `anyio.move_on_after` around a `spawn`, every child stayed held, and nothing said so.

**Cause.** anyio cancels every `await` until its scope is left, and the pause was one.

**Fix.** The pause runs as a task, and the block waits for it through any number of cancellations before it passes them on. A shield alone would have left the task to a client and an event loop that were about to close.

**Test.** `scenarios/clients/test_cancelled_blocks.py`.

**Cost.** A cancellation waits for the pause, which in an outage takes the client's timeout. Under anyio that wait keeps a core busy.
