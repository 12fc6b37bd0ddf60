# After a reload with a lower quota, a store of three bytes ended a lease

**Found by** a later independent test of operators' tools.

**How it showed.** A mount had grown by 30 MiB, and its host was reloaded with a quota of 4. A store to a hole of a mapped file then ended the lease, and a rename before it was lost.

**Cause.** The mount was already past what stores could add to the new quota, and a store beyond that ended the lease.

**Fix.** That of [stores past the quota](stores-past-the-quota-end-the-lease.md): the program gets `SIGBUS`, and the lease goes on. The room for stores that were made already is counted from what an inherited mount holds, if that is more.

**Test.** `a_store_is_kept_after_an_upgrade_to_a_far_lower_quota` in `workspace/behaviour/mapped_pages`.

**Cost.** None of its own.
