# One namespace read another's file, given its hash

**Found by** the security review, which excused it because every token then read everything. The independent test of stress showed
it across namespaces.

**How it showed.** A team imported a tree whose extent named its own pack and the hash of another team's chunk. `cat` gave the other
team's bytes, if that node had them cached.

**Cause.** The caches of decoded chunks and nodes were keyed by hash alone, and rights are checked by pack.

**Fix.** The key is the pack and the hash. The suggested key had the namespace, but a family's token is narrower than that, and the
cache knows nothing of either. The other caches were read too: blocks go by pack, git's hook by whole extents and by the hashes of nodes that it
has read, and an image's copy by a root that has been read through this cache.

**Cost.** Equal chunks in different packs are now decoded and cached once for each pack. Siblings still share their base and their parent.

**Test.** `a_hash_gives_no_access_to_what_is_cached_of_another_pack` in `tree/chunks`.
