# Renewals took a server past its memory in an outage

Found by the independent test under stress. A trainer renewed 30,000 leases in batches, and the server passed
3.5 GiB seven seconds after the store went out.

## Cause

`renew-many` made a call and a task for each lease, of about 50 KB. Each waited for the store for longer than
the trainer waited to send its next round.

## Fix

It makes one call to each shard's leader, which waits for the store once.

## Test

`test_a_server_survives_renewals_in_an_outage` in `scenarios/overload/test_memory_in_storms.py`, which was an expected
failure.

## Cost

There is a new call between servers, `server/renew`. A leader of an earlier release is asked for each lease as
before.
