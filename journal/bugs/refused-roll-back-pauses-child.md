# A `roll_back` that is refused for its host pauses the child

**Found by** the independent test of the fixes to the Python client. Release 0.6.0 does not have it: it came with [giving the child's place to its successor](roll-back-finds-no-place.md).

**How it showed.** With an unknown `host` it raised `NotFound`, and with a draining one `Unavailable`. The list still had the old child, whose next call was `Fenced`.

**Cause.** The pause starts before the resume is sent, since the child's place may be the only one.

**Not fixed, and not tried.** The pause should start once the resume is granted or queued. The roll-back does not learn that it is queued, and a pause that waited for the grant would bring back the older bug, which is worse.

**Test.** `test_a_roll_back_to_an_unknown_host_leaves_the_child_mounted` in `scenarios/clients/test_roll_backs.py`, an expected failure.
