# A server with other keys than its peers denied good tokens

**Found by** the fourth independent test of operators' tools.

**How it showed.** One of three servers had missed a rotation, or had got new credentials too early. It was dropped, but a third of all calls ended `denied`, although two healthy servers were in `--url`.

**Cause.** It gave callers the leader's refusal of its own token, and refused tokens of keys that it lacked. Clients take `denied` for final.

**Fix.** A refusal of a server's own token is `unavailable` to its caller. So is its own refusal of a token, while its peers deny it and none accepts it. Asking every server before believing a `denied` would have needed a change in every client.

**Test.** `test_a_server_that_missed_a_rotation_denies_no_good_token` in `scenarios/confinement/test_rotated_keys.py`.

**Cost.** For 10 s after a server's only peer has denied it, a bad token is retried before it is `denied`.

**What a review found.** Of two servers, the stale one could drop the sound one, and then had no peer to deny it. That went once a server that hosts deny no longer counted as being in touch with them.
