# A connection through a frozen server stood still for ever

**Found by** the review of what the journal had left open.

**How it showed.** It waited until the server went on or the lease ended.

**Cause.** The kernel keeps a frozen process's connections open, and streams had no pings.

**Fix.** The accepting end pings at once and then every 5 s. A reader that has had a ping gives up after 30 s of silence, so a new client still works with an older server.

**Test.** `test_a_connection_through_a_frozen_server_is_reset` in `scenarios/sessions/test_forward_endings.py`, which also keeps idle connections through a sound server.

**Cost.** One small message in 5 s on each hop.
