# A server that every node refused replaced its healthy peer

**Found by** the fourth independent test of the operator's tools.

**How it showed.** One of two servers got a certificate from the wrong authority. It dropped its peer and kept all the shards, and every save waited until its credentials were mended.

**Cause.** Of two servers that have lost each other, the one that reaches a host keeps the roster. A host's `denied` counted as reaching it.

**Fix.** It counts as silence, so that server gives way to the other's doubt.

**Test.** `scenarios/nodes/test_refused_servers.py`.

**Cost.** None.
