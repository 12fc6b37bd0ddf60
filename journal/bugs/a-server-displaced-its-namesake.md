# A second server displaced its namesake

**Found by** a tester, from the list of known bugs.

**How it showed.** A server was started under a live one's name. The first left the roster and failed `/readyz`, with no word of why.

**Cause.** A starting server took any member of its name for its own earlier run.

**Fix.** If that member has another address, the server pings it, and refuses to start if that very run answers.

**Test.** `test_a_server_with_a_live_ones_name_does_not_displace_it`.

**Cost.** A restart at a new address waits for up to 3 s if the old one is silent. One at the same address is as quick as before. A namesake that is frozen or cut off is still replaced.
