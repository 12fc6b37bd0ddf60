# An import's key is free for some creates and not for others

**Found by** the independent test of the core.

**How it showed.** On four shards, 24 keys were each used for an `import` and then for a `create`. Seventeen creates succeeded and seven were `key_reused`. A trainer that keys both calls by its task's id would fail for about one task in as many as there are shards.

**Cause,** from reading. Imports, commits and creates share one space of keys in each shard. The first two keep their keys in shard 0, and a `create` in the shard that its key's hash chooses, so they meet only if that is shard 0.

**Fix.** In the bases' shard a `create` stores its outcome under another digest. A row under the old digest is still a create's if it names a family that has that very key, so earlier keys keep working. To look each key up in both shards would have made every create depend on shard 0, and could not have been atomic.

**Test.** `test_the_key_of_an_import_is_free_for_all_creates_or_none` in `scenarios/sessions/test_plain_callers_keys.py`.

**Cost.** Two more look-ups for a create in shard 0. An import is still refused the key of a create that an earlier release made there.
