# A connection through a frozen server stood still for ever

**Found by** the review of what the journal had left open.

**How it showed.** It waited until the server went on or the lease ended.

**Cause.** The kernel keeps a frozen process's connections open, and streams had no pings.

**Fix.** The accepting end sends a pong at once and then every 5 s, until its direction ends. A reader that has had one gives up after missing six, so a new client still works with an older server.

**What did not work.** The first fix sent pings, and allowed 30 s by the wall clock. The independent test of that fix broke it twice. A caller that was itself stopped for 35 s reset its sound connections, since its timer fired before its socket was read. And a slow reader answered an old ping after the server had closed its socket, which then dropped 4 MB that it had yet to send. `test_a_caller_that_has_stood_still_loses_nothing` covers both.

**Test.** `test_a_connection_through_a_frozen_server_is_reset` in `scenarios/sessions/test_forward_endings.py`, which also keeps idle connections through a sound server.

**Cost.** One small message in 5 s on each hop.
