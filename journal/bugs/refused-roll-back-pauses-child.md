# A `roll_back` that is refused for its host pauses the child

**Found by** the independent test of the fixes to the Python client. Release 0.6.0 does not have it: it came with [giving the child's place to its successor](roll-back-finds-no-place.md).

**How it showed.** With an unknown `host` it raised `NotFound`, and with a draining one `Unavailable`. The list still had the old child, whose next call was `Fenced`.

**Cause.** The pause starts before the resume is sent, since the child's place may be the only one.

**Fix.** The pause starts once the resume is granted or queued, which `in_turn` now tells its caller. The renewals stop at the same moment. A pause that waited for the grant alone would have brought back the older bug. Being queued was not enough, as the second test showed: a call for a draining host is queued too. We first gave the place up only if the call itself could use it. The independent test of that fix then had two roll-backs to each other's full hosts wait for each other. So a queued call now gives it up unless `hosts` shows that the named host is draining or dead.

**What is left.** A roll-back that queues for room, and then runs out of time, has paused its child. It raises `Unavailable`, after which the caller repeats it.

**Cost.** In a full cluster a roll-back takes one more turn of the queue.

**Tests.** `test_a_roll_back_to_an_unknown_host_leaves_the_child_mounted` in `scenarios/clients/test_roll_backs.py`, and the one for a draining host.
