# Requests were repeated sooner than `Retry-After` allows

**Found by** an earlier review. It was among the known issues of 0.8.

**How it showed.** A store's 503 and a registry's 429 that asked for 3 s were each repeated after about 10 ms.

**Cause.** Nothing read the header.

**Fix.** A pull sleeps before it reports the refusal, since nothing hedges it. A request to the store cannot, as it would pass for a silence and get a rival. So the store's client refuses a repeat of that same request by itself until the time has passed. Holding all requests back was rejected: a store may limit one key, and commits would then wait for it. A pull heeds at most 30 s. So did the store's client at first, until a tester showed that one such answer then outlasts a command's timeout, and stops a shard for as long. It now heeds 5 s.

**Test.** `test_a_node_waits_as_long_as_the_store_asks` and `test_a_pull_waits_as_long_as_the_registry_asks`, and for the bound `test_a_long_retry_after_fails_no_save`.

**Cost.** One look-up in memory for each request to the store.
