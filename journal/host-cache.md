# The host cache

In a storm every host wants the same blocks at the same moment. The store should send each block
once, whatever the number of hosts, and no peer may hold anyone up.

The figures are from `cargo run -p forklog-cache --example read_ahead` and `tests/sharing.rs`. Both
run the real cache on a simulated clock, with S3's latency and 10 Gbit/s links, and computing takes
no time there. They compare policies; they are not timings of the product. One seed each.

## Blocks, not chunks or packs

A median chunk is a few kilobytes, and a request costs 26 ms, so fetching by chunk means one round
trip per file. A whole 4 MiB pack takes 44 ms more on one connection. A block of about 1 MiB adds
12 ms, lets a pack come over four connections, and has a fixed name that hosts can agree on. It is
1,088 KiB because a pack ends a little past 4 MiB, and 1 MiB blocks would spend a fifth request on
that sliver. This was reasoned, not measured against other sizes.

On disk a block is a bare file, with no checksum and no sync. Readers check every chunk's hash
anyway, which also catches what a checksum could not: a sound block left by another cluster with
the same pack names. A read takes only the chunk's bytes, without leaving the calling thread if the
kernel has them, so the page cache is the large memory tier and the kernel can reclaim it.

## Sharing

Each block has an owner by rendezvous hashing. A base's root is wanted by every host, and one owner
would need 2.7 s to send it to 3,000. A fixed tree by hash rank would drag cold blocks through hosts
that do not want them. So the owner serves the first eight askers and refers each later one to an
earlier one. With 200 hosts, none sent the block more than eight times.

## Hedging was wrong twice

The test `each_host_fetches_a_block_once_and_the_store_sends_it_about_once` has 24 hosts read the
same 32 blocks, and allows 40 GETs. It failed for the first two designs.

| when a waiter gives up on the owner | GETs in that test | store MB, storm on 4 hosts | on 12 hosts | worst child on 12 |
|---|---|---|---|---|
| after a fixed time, for the store (commit f517340) | 261 | 715 | 1,202 | 0.84 s |
| when a ping goes unanswered, for the store | 78 | 649 | 988 | 1.04 s |
| when a ping goes unanswered, for a deputy (kept) | at most 40 | 644 | 727 | 0.78 s |
| no sharing | | 2,908 | | |

The storm's base is 507 MB and its parents wrote 177 MB.

A timer cannot tell a frozen owner from one whose own store read is slow. One slow read made all
23 waiters hedge, and then shun an owner that had done nothing wrong. Pings tell the two apart, but
on a full link a ping queues behind blocks, and busy peers looked dead. Two changes went in
together: the wait for a ping grows with the fetches under way, and waiters turn to the block's
second-ranked host instead of the store, so that a false alarm costs one GET, not one a host.

With one host frozen from the start, the storm's worst child took 0.69 s instead of 0.62 s.

A peer that sends wrong bytes is found when the repair from the store differs from its copy. It is
shunned and told to drop the block, or every other host would find the same fault for itself.
