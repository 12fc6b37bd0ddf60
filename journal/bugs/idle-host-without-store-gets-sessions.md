# An idle host that had lost the store was given sessions

**Found by** the benchmark of recovery, and shown again by the test of known bugs.

**How it showed.** A host had been cut from the store for 15 s. It got four of eight children, and none of them could save.

**Cause.** A host learned of the loss only from a request that failed, and an idle one makes none.

**Fix.** Every host reads one byte of the roster each 10 s. If that fails for 1.5 s, it asks for no sessions until a write and a read both succeed.

**What was rejected.** Trying the store at each mount would add a trip to every resume, and would have to refuse mounts on a store that is merely slow.

**What is left.** A host can still get sessions before its next read, and an idle one does not notice that only its writes are refused. Those sessions lose nothing: their saves wait. No trial closes that gap, since the store can be lost just after it. A write in place of each read would shorten the second case, for 26 million writes a day from 3,000 idle hosts, and was not built.

**Why no fix is possible.** A server places a session by what it has heard so far. Take two runs that are alike until the host has mounted it, in one of which the store then refuses that host's writes. Any rule places the session in both or in neither. A write at every mount would pass the expected failure, which refuses them a moment earlier, but only by moving that instant.

**Test.** `test_an_idle_host_finds_out_that_it_has_lost_the_store` in `scenarios/nodes/test_sick_hosts.py`. The expected failure after it shows what is left.

**Cost.** 3,000 hosts make 300 reads a second. In an outage of the store, idle hosts too now say that they are not ready.
