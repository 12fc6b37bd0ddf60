# A server's restart gives the next place to whoever asks first

**Found by** a tester of 0.8.

**How it showed.** Six callers queued for one place, and the only server was restarted. Of 21 such places, 11 went to a younger caller.

**Cause,** by reading. The line is only in memory. A new leader admits a call as soon as it fits, while older callers are still backing off.

**Fix.** When a server first hears of a call that has waited for longer than it has run, and no peer has a line of that team, it lets no such call in for 5 s. That is as late as any caller may be. Their places are kept from newcomers meanwhile.

**Cost.** Queued calls wait 5 s longer after all servers have restarted. A new call that comes before any old one has returned can still take a free place, since nothing tells the server that there was a line.

**Test.** `test_a_restart_keeps_the_queues_order`.
