# Waiting imports over HTTP/2 took a server past its memory

Found by the independent test under stress. 560 imports waited for a turn, and each had sent 8 MiB.

## Cause

HTTP/2 lets a caller fill its stream's window before the server reads, and nothing counted that.

## Fix

Such an import counts its window, or its length if that is less, until it has a turn. Past 256 MiB it is
`unavailable`.

## Test

`test_a_server_survives_waiting_imports` in `scenarios/overload/test_memory_in_storms.py`, which was an expected failure.

## Cost

32 large imports can wait over HTTP/2, where 1,024 can over HTTP/1.1.
