# The collector's deletes starved saves on a store that throttles

**Found by** the fourth independent test of the core, and a review of [the fix that caused it](damaged-delete-removes-live-pack.md).

**How it showed.** At 50 requests a second, a 10-byte `fsync` in another family took 19 to 54 s while 2,400 packs were collected. It had taken 0.5 s. The store refused 24,753 requests in one run.

**Cause.** Each batch kept 32 deletes in flight, each with its own retries, and every pass of every shard had a batch. Those retries were also in the store's client, whose test demands that it never retries. That test failed CI, and had not been run.

**Fix.** The client again makes one attempt for each key. All of a node's deletes pass one turnstile, whose gap widens with each refusal, [at first too readily](stray-refusals-stall-deletes.md). A caller goes on with one key after a failure, and with one more after each success. In the finder's case the slowest save then took 3.0 s.

**A wrong guess.** Narrowing each batch seemed enough, until the finder's case showed dozens of batches at once.

**Test.** `test_a_collection_leaves_a_limited_store_room_for_commits` in `scenarios/stores/test_damaged_deletes.py` counts the refusals: 5,208 before. `a_failed_change_is_applied_or_not_as_its_fault_says` counts one request for each of its two keys, where it counted one for both.

**Cost.** A collection on a store that throttles takes longer.
