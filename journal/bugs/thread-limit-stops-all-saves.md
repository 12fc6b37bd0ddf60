# A host at its limit on processes could not save

Found by the independent test under stress. The host took mounts until it could start no thread. Then no `fsync`
or `pause` returned.

## Cause

A save calls into its own mount on a new thread. The blocking pool took the last free ones, and the retries kept
those from expiring.

## Fix

Four standing threads make such calls when no new one can be started. A host also refuses a mount unless it can
start eight more threads, which it finds out by trying, since it cannot read the limits of the cgroups above it.

## Test

`test_a_host_keeps_threads_for_saving` in `scenarios/overload/test_turns.py`, which was an expected failure.

## Cost

Four threads for each host, and eight short-lived ones for each new mount.
