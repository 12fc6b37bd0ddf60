# Slow commits passed for a stall

**Found by** a tester of 0.8.

**How it showed.** One host's saves filled a sound store of 15 MB/s. On another host, 4 to 7 of 8 trials were charged 16 to 33 s of stalls in 45 s, and so had no score.

**Cause.** A host that doubted its leader asked it to confirm a lease. That answer waits for a commit too, so every commit of over a second was a silence.

**Fix.** The host also asks for a sign of life, and says for how long it has heard nothing. The leader answers once its log's bucket has stored anything since then, and makes a small write if nothing else is stored. That is the rule by which a host judges its own store, so it needs no new threshold. If the store has failed a write of the slot that is on its way, the leader answers only when that slot is durable.

We first meant to ask only whether slots advance. But a full slot on such a store takes over a second by itself.

**Test.** `test_slow_commits_are_no_stall`. `test_errors_that_last_are_a_stall` guards the other side.

**Cost.** While commits take over half a second, each waiting host makes two more calls a second for each shard, and each server has at most one write of 10 KiB more in flight. A store that left only slots hanging [passed for slow](a-hung-slot-passed-for-a-slow-one.md) at first.
