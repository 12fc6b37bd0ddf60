# Stores far past the quota ended the lease

**Found by** our own review of [stores and cuts](../stores-and-cuts.md), which chose it as the least bad of four options.

**How it showed.** With a quota of 8 MiB, a program filled a sparse mapped file of 64 MiB. Its lease ended, with every unsaved write.

**Cause.** The host hears of a store only after it was made, and so could only keep it or give up saving.

**Fix.** The stores that were made are kept, and the next ones are prevented. A store to a hole needs the page first. So once the overdraft is used up, a file that is open for reading and writing is given no hole, and the program gets `SIGBUS` as on a full disk. Cached holes could be stored to without a read, so every file that has one loses its pages at that moment, and so does any that is written back afterwards.

**What failed.** An independent review of the first version found two faults. It dropped only the pages of files that were written back, so 280 files that had been mapped with `MAP_POPULATE` still ended the lease. And it refused any page with a byte of hole in it, such as a short header in a file that had been extended. Now only a page with no data at all is refused.

Dropping every sparse file's pages in the order of their numbers still lost the lease in 5 of 5 runs. The program filled them in that order too, and dropping dirty pages is slower than making them. In a random order it got `SIGBUS` after 304 to 528 MiB, in 5 of 5. No test of the project's own covers the order, since showing it takes 4 GiB.

| Option | Why not |
|---|---|
| Refuse a hole to every reader | Programs and libraries can have holes, and `rm` must still start. |
| Keep stores without any limit | A program that reads each hole through a second, read-only descriptor could go on for ever. |

The independent test of operators' tools found a second way in: a reload that lowers the quota far below what a mount holds, and then one store. The last resort is therefore counted from what an adopted mount holds, if that is more.

**The way round.** A program that read each hole through a second descriptor still ended its lease, 4 GiB past the overdraft. So could one that first wrote a byte to each page, since the quota counts bytes. Now, 1 GiB past the overdraft, no reader gets a page that a store could add to, and the sparse files lose their pages once more. No page that can make the workspace grow is then cached, however it is asked for. A program with holes in its own file cannot start in that state, which is the price of keeping the lease. With a quota of 8 MiB, a real host stopped such a program with `EDQUOT` after 1,343 MiB.

The other 3 GiB are for stores that were made already. That is meant to be more than the kernel lets one mount have dirty, which by default is 1% of a fifth of the memory.

**Test.** `test_stores_past_the_quota_leave_the_lease` in `scenarios/sessions/test_ended_leases.py`, and `stores_past_the_overdraft_are_kept_and_later_ones_fail_until_there_is_room` in `mount/kernel/mapped_pages`. The way round has `no_way_of_caching_holes_lets_stores_end_the_lease` beside it. The reload has `a_store_is_kept_after_an_upgrade_to_a_far_lower_quota` in `workspace/behaviour/mapped_pages`.

**Cost.** A session can pass its quota by up to 4 GiB more than before. Past the overdraft, a `read` of a hole through a descriptor that can also write fails with `EDQUOT`.
