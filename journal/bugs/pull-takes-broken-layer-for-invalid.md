# A pull took one broken connection for an invalid image

**Found by** the third independent test of operators' tools.

**How it showed.** A layer came with no length, and its connection ended half way. The pull was refused as cut short.

**Cause.** Such a body ends when its connection does.

**Fix.** The end of a body with no length counts only if a second request, from the last byte, brings nothing more.

**Test.** `scenarios/transfers/test_unmeasured_layers.py`.

**Cost.** One more request for each blob of such a registry, and the whole blob again if it ignores ranges too.
