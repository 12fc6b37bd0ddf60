# Roll-backs of one lease took a team past its limit

**Found by** a tester of 0.8.

**How it showed.** Eight roll-backs of one lease arrived together, and a team with a limit of two had six leases.

**Cause.** A move is excused from the limit because it brings a place. That was judged before the session's lock, so each call brought the same one. A takeover beside a roll-back could do the same.

**Fix.** `acquire` checks under the lock that a call which was let in as a move still has the place. If not, it is `unavailable`, and its repeat queues as any other call.

**Test.** `a_place_has_one_heir`, in `sim/moves`.

**Cost.** The loser of the race is sent once more.
