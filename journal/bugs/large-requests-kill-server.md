# Large requests took a server past its memory

Found by the independent test under stress. 160 read calls of 32 MiB at once were enough, from any token.

## Cause

Only four named calls had their bodies counted.

## Fix

Every request of over 4 KiB is counted, unless only nodes make that call, so a new call cannot escape. Renewals
have room of their own.

## Test

`large_requests_are_bounded_and_leave_room_for_saves_and_renewals` in `crates/control/web/src/buffers.rs`, and
`test_a_server_survives_large_requests` in `scenarios/overload/test_memory_in_storms.py`.

## Cost

Past 128 MiB such a call is `unavailable`. A JSON request that states no length counts as 1 MiB. Each kind of
buffer has its own bound, and all of them full at once would be more than the gibibyte that the manual allows
for them.
