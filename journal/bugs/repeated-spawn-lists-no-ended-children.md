# A repeated `spawn` lists no children once all their leases have ended

**Found by** the independent test that followed the manual as a trainer. It is open.

**How it showed.** A trainer that came back after its `ttl` got `Fenced`, with the children named only in the hint.

**Cause.** The server answers a repeat with the list only while one of its leases lives.

**Fix.** None was tried. The answer must change on the server.

**Test.** `test_a_spawn_can_be_repeated_after_every_child_has_paused`, an expected failure.
