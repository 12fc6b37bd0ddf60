# A damaged bulk delete removes a live pack

**Found by** the review of [the fix for damaged writes](known-kb4-store-keeps-damaged-bodies.md), on real stores.

**How it showed.** A proxy flipped one chosen bit in a `POST ?delete`. MinIO 2025-01-20 and SeaweedFS 4.18 both answered 200 and deleted a pack that was in use. TLS would have stopped the fault.

**Cause.** The keys are in the body, and neither store holds that against its `Content-MD5` or its signature. Packs' names are dense counters, so a neighbour is often live.

**What is left.** It is open, and no fix has been tried. A `DELETE` for each key has the key in the signed path, and the library can send those. But callers repeat a whole batch after any failure, so under a store that limits requests a batch of a thousand would never end. Each key needs its own retry first.

**Test.** `test_a_damaged_delete_removes_no_live_pack` in `scenarios/test_damaged_deletes.py` is the expected failure.
