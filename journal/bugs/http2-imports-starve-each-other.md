# Imports on one HTTP/2 connection stalled each other

Found by the independent test under stress. Of 24 on one connection, about half were refused as slow callers.

## Cause

Eight waiting streams filled the connection's window, so those that had a turn could receive nothing.

## Fix

A connection's window now has room for all that [may wait](waiting-http2-imports-kill-server.md), besides what
it had.

## Test

`test_imports_on_one_connection_all_arrive` in `scenarios/overload/test_turns.py`, which was an expected failure.

## Cost

None.
