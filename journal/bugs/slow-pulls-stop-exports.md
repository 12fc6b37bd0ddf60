# Slow pulls blocked every export

Found by the independent test under stress. Four pulls from a slow registry held all four turns of a server,
long after their callers had left.

## Cause

Pulls shared the turns of archives, but had no least rate.

## Fix

Pulls take at most all but one of the turns. A least rate was weighed and dropped: a dropped pull starts its
layer again, so five pulls over one slow link would never end.

## Test

`test_slow_pulls_leave_room_for_an_export` in `scenarios/overload/test_turns.py`, which was an expected failure.

## Cost

Three pulls fetch at once by default, and not four. Three slow ones still hold up other pulls. A server with
under 768 MiB of `--work-memory-mib` has one turn, which a pull can still take.
