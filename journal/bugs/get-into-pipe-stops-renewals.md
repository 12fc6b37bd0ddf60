# A `get` into a FIFO stops the client's renewals

**Found by** the independent test of the clients.

**How it showed.** While it waited for a reader, the client's other lease expired.

**Cause.** `open` blocked the event loop.

**Fix.** A FIFO is opened and written without blocking. A thread would have done for one, but a few dozen would fill the pool, and none could be cancelled.

**Test.** `test_a_get_that_waits_for_a_pipes_reader_stops_no_other_call`.
