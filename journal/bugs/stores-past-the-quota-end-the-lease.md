# Stores far past the quota ended the lease

**Found by** our own review of [stores and cuts](../stores-and-cuts.md), which chose it as the least bad of four options.

**How it showed.** With a quota of 8 MiB, a program filled a sparse mapped file of 64 MiB. Its lease ended, with every unsaved write.

**Cause.** The host hears of a store only after it was made, and so could only keep it or give up saving.

**Fix.** The stores that were made are kept, and the next ones are prevented. A store to a hole needs the page first. So once the overdraft is used up, a file that is open for reading and writing is given no hole, and the program gets `SIGBUS` as on a full disk. A file that is written back in that state also loses its cached pages, which could be stored to without a read.

| Option | Why not |
|---|---|
| Refuse a hole to every reader | Programs and libraries can have holes, and `rm` must still start. |
| Keep stores without any limit | A program that reads each hole through a second, read-only descriptor could go on for ever. |

The independent test of operators' tools found a second way in: a reload that lowers the quota far below what a mount holds, and then one store. The last resort is therefore counted from what an adopted mount holds, if that is more.

**What is left.** Such a program still ends its lease, 4 GiB past the overdraft. That figure is meant to be more than the kernel lets one mount have dirty, which by default is 1% of a fifth of the memory.

**Test.** `test_stores_past_the_quota_leave_the_lease` in `scenarios/test_ended_leases.py`, and `stores_past_the_overdraft_are_kept_and_later_ones_fail_until_there_is_room` in `mount/kernel/mapped_pages`. The reload has `a_store_is_kept_after_an_upgrade_to_a_far_lower_quota` in `workspace/behaviour/mapped_pages`.

**Cost.** A session can pass its quota by up to 4 GiB more than before. Past the overdraft, a `read` of a hole through a descriptor that can also write fails with `EDQUOT`.
