# A store that checked no body was accepted

**Found by** the project's own trials of real stores.

**How it showed.** SeaweedFS stored a body that a proxy had damaged, so a confirmed save read back as `corrupt`. The check at start accepted it, and a test was skipped there.

**Cause.** forklog counted on the store to hold a body against the SHA-256 in its signature, and never tried whether it does.

**Fix.** Every write also carries a signed `Content-MD5`, which SeaweedFS 4.18 does check. The check at start sends one write whose body it has damaged after signing, and refuses a store that takes it.

**What failed.** My first guess was `x-amz-checksum-sha256`, which the library can send by itself. SeaweedFS 4.18 ignores that too. Refusing alone would have shut out every cluster that runs there. Comparing the ETag fails under encryption, and comes too late for a create-only slot. The library takes extra headers only for a whole client, so each write makes one that shares the connections and keys.

**Test.** `test_a_store_that_keeps_damaged_bodies_loses_no_save` in `scenarios/stores/test_odd_store_replies.py`. `scripts/real-stores` no longer skips `a_body_that_is_damaged_on_its_way_is_not_stored` on SeaweedFS.

**Cost.** One MD5 of every byte that is stored. A server no longer starts on a store that checks neither.
