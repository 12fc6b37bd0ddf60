# A chunked layer was asked for twice

**Found by** a review of [the fix that caused it](pull-takes-broken-layer-for-invalid.md).

**How it showed.** A registry that sends blobs in chunks, and ignores ranges, sent each one twice. One that refuses ranges failed the pull.

**Cause.** Every body with no length was doubted, although chunks and HTTP/2 mark their own end.

**Fix.** Only a body that ends with its connection is asked for again.

**Test.** `test_a_chunked_layer_is_asked_for_once` in `scenarios/transfers/test_unmeasured_layers.py`. Its first draft also counted the configuration, which a pull reads twice anyway.

**Cost.** None.
