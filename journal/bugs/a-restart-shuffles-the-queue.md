# A server's restart gives the next place to whoever asks first

**Found by** a tester of 0.8.

**How it showed.** Six callers queued for one place, and the only server was restarted. Of 21 such places, 11 went to a younger caller.

**Cause,** by reading. The line is only in memory. A new leader admits a call as soon as it fits, while older callers are still backing off.

**Open.** No fix has been tried. A leader that has inherited no line could admit no call from before its term until the longest back-off has passed.

**Test.** `test_a_restart_keeps_the_queues_order` is an expected failure.
