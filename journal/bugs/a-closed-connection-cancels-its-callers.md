# A closed connection cancelled its callers

**Found by** [a step on overloaded hosts](../full-size-step.md), where about 70 of 1,440 children's `exec` raised `CancelledError`, although nobody had cancelled them.

**Cause.** Past 448 waiting calls, Python's client shares HTTP/2 connections. Closing one cancels the task that opens it, and that task caught its own cancellation. But a task that is cancelled before its first step runs none of its code, so those who awaited it were cancelled too. It takes a connection that is made and given up in one turn of the event loop, which a burst of timeouts brings about.

**Fix.** A caller waits for the task to end, and does not take its result. It then fails as `unavailable`, and is repeated. The run at full size, with this fix, had none.

**Cost.** None.
