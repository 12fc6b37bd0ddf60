# After a split has healed, the dropped server stays out (open)

**Found by** the last independent record of calls under faults.

**How it showed.** Eleven calls through one server were `unavailable`, the last of them 42 s after the heal. Alone, that server was back 3.5 s after a cut of 5 s, 27 s after one of 28 s, and 53 s after one of 56 s. `9e01e68` took 28 and 26 s after the longer two.

**Cause.** Its connections to its peers wait for TCP's next retransmission, whose gaps double up to 120 s. A connection counts as lost only once one call has waited 4 s. Pings give up after 3 s, and forwarded calls [now sooner](mute-server-delays-python-calls.md), which may have made it worse.

**Fix.** None was tried, since it was found too late for another full run of the tests. Silence should be counted for the connection, from its oldest unanswered call, or `TCP_USER_TIMEOUT` be set.

**Test.** None yet.

**Cost.** None.
