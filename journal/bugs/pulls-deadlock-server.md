# Four pulls deadlocked a server

Found by the independent test under stress. Four images shared a large layer that the store lacked. The pulls
hung for ever, and so did every import and export over HTTP.

## Cause

A pull waited for another's claim on a layer while it held a turn and a reservation. The pull that had the claim
then needed that memory.

## Fix

A pull never waits for a claim with anything in hand. If one is taken, it gives up its turn, its reservation and
its other claims, waits for all of them in order, and starts again.

The test then showed a second fault, which is older than this fix. A stored layer stayed charged at
eight times the size of its list, so an image with long paths that had fitted when it was fetched was refused
when it shared those layers. The charge now drops to what its members take.

## Test

`test_pulls_that_share_a_layer_all_end` in `scenarios/overload/test_turns.py`, which was an expected failure, and
`test_pulls_that_wait_leave_room_for_others` in `python/tests/test_pull.py`.

## Cost

A pull that had to wait looks for its stored layers twice.
