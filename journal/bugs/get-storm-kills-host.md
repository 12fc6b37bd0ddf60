# Thousands of `get` calls took a host past its memory

Found by the independent test under stress. 6,000 calls for a file of 1 MiB killed the host, and so ended all of
its mounts.

## Cause

The host made every piece at once, and the server counted a reply only when it had it whole.

## Fix

A server passes on 64 at once. Another 1,024 wait, and the rest are `unavailable`.

A lease reads 16 at once. With only a server's bound, of 128, a host that was capped at 576 MiB still died.

## Test

`few_gets_reach_the_hosts_at_once` in `crates/web/src/buffers.rs`, and `test_a_host_survives_many_gets` in
`scenarios/test_memory_in_storms.py`.

## Cost

64 calls to a host that does not answer hold up that server's other `get` calls until they fail. The bound is
for each server, so a host can get 64 from each. `exec/read` has no such bound, since most of its calls only
wait for output.
