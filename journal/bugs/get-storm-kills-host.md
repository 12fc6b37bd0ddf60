# Thousands of `get` calls took a host past its memory

Found by the independent test under stress. 6,000 calls for a file of 1 MiB killed the host, and so ended all of
its mounts.

## Cause

The host made every piece at once, and the server counted a reply only when it had it whole.

## Fix

A server passes on 64 at once, of which one host gets at most 32, and one more for each host. The others wait.

A lease reads 16 at once. With only a server's bound, of 128, a host that was capped at 576 MiB still died.

## Test

`few_gets_reach_the_hosts_at_once_and_every_host_gets_one` in `crates/control/server/src/host_calls/replies.rs`, and `test_a_host_survives_many_gets` in
`scenarios/overload/test_memory_in_storms.py`.

## Cost

While two hosts do not answer, that server's calls to any other may go one at a time. The bound is
for each server, so a host can get 33 from each. `exec/read` has no such bound, since most of its calls only
wait for output.
