# After a split has healed, the dropped server stayed out

**Found by** the last independent record of calls under faults.

**How it showed.** Eleven calls through one server were `unavailable`, the last of them 42 s after the heal. Alone, that server was back 3.5 s after a cut of 5 s, 27 s after one of 28 s, and 53 s after one of 56 s. `9e01e68` took 28 and 26 s after the longer two.

**Cause.** Its connections to its peers wait for TCP's next retransmission, whose gaps double up to 120 s. A connection counts as lost only once one call has waited 4 s. Pings give up after 3 s, and forwarded calls [now sooner](mute-server-delays-python-calls.md), which may have made it worse.

**Fix.** Silence now belongs to the connection. It adds up for as long as any call waits there, and any sign of life ends it. Time with no call does not count, since nothing is sent then: counting from the oldest unanswered call, as first proposed, would have failed the first call after any idle spell that followed an abandoned one. Heartbeats, which gave up after 2 s, had the same fault. After a cut of 30 s the server was back in 2.3 s, in one run at a load of 125 on 32 cores.

**Test.** `test_a_dropped_server_comes_back_without_its_old_connections` in `scenarios/nodes/test_partial_splits.py` silences the old connections for good, so it needs no long cut and no timing. It fails on 0.5.

**Cost.** None.
