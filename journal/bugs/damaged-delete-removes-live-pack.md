# A damaged bulk delete removes a live pack

**Found by** the review of [the fix for damaged writes](known-kb4-store-keeps-damaged-bodies.md), on real stores.

**How it showed.** A proxy flipped one chosen bit in a `POST ?delete`. MinIO 2025-01-20 and SeaweedFS 4.18 both answered 200 and deleted a pack that was in use. TLS would have stopped the fault.

**Cause.** The keys are in the body, and neither store holds that against its `Content-MD5` or its signature. Packs' names are dense counters, so a neighbour is often live.

**Fix.** Every delete is a `DELETE` of one key, which is in the signed path. No other request names an object in its body. Callers repeat a whole batch after any failure, so under a store that limits requests a batch of a thousand would never have ended. The client therefore repeated each key by itself, until [that starved commits](deletes-starve-commits.md).

**Cost.** A request for each object, where one took a thousand. That is about two more for each commit, once a checkpoint has passed it. S3 does not charge for them, but they count against a prefix's rate. At 30 ms each, 32 at once come to about a thousand objects a second for each batch (calculated, not measured).

**Tests.** `scenarios/stores/test_damaged_deletes.py`. Its first test fails on the old program. Its second has the store limit the rate of deletes.
