# The worse of two servers won, and a host's saves waited

**Found by** a review, which left it open in [cut-off-server-ends-healthy-leases](cut-off-server-ends-healthy-leases.md). The test of known bugs showed it.

**How it showed.** One of two servers lost its peer and one of eight hosts. In half of the rounds, an `fsync` on that host waited until the cut ended, although the other server reached every host.

**Cause.** In their race each server asks only three hosts, and the winner never yielded while it reached any.

**Fix.** A dropped server that some host still calls after 2.5 s counts the hosts that answer it, and puts the count in its doubt. A lone member yields if that is more than it hears itself, and some host's signs of life show that one is left out. The count must be strictly higher, so two servers that each miss a host do not take turns.

**What was rejected.** Yielding to any server that hears a stranded host would hand the cluster to one that reaches only that host. Asking every host in the race itself would be 3,000 calls four times a second, at every failover.

**What failed.** The simulation passed while the real program often took 15 s. The outsider forgot its count whenever 3 s went by without a heartbeat. And the member counted the hosts that it had heard within 7 s, which seemed to include the lost one for 14 s, probably since an old heartbeat got through late. It now leaves out a host whose newest word is a sign.

**What is left.** The promise is a delay of 3 s, and the handing over takes about 10. Two or more members never yield to one.

**An attempt at 3 s.** In 20 seeds of the simulation, the only member lost one of four hosts, and a save there was timed.

| | the save took | highest term of a shard |
|---|---|---|
| as it is | 5.5 to 8.1 s | 4 |
| the outsider counts every host four times a second, and the member waits for no sign of life | 4.2 to 6.8 s | 4 |
| and a doubt stands for 0.75 s, not 1.75 | 0.1 to 11.1 s | 16 |

The second misses the promise in every seed, and would cost 12,000 calls a second under 3,000 hosts. In the third a live member cannot always clear a doubt in time, so the two keep replacing each other. Neither was kept.

**Tests.** `of_two_parted_servers_the_one_that_reaches_every_host_ends_up_leading` in `crates/testbed/sim/tests/signs_of_life.rs`. The expected failure `test_a_server_that_loses_its_peer_and_a_host_delays_a_save_by_3_s` shows what is left.

**Cost.** Such a dropped server calls every host once in 3 s.
