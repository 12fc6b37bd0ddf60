# Behind a load balancer, Python's long calls waited for ever

**Found by** reading, after [the fix for `exec`](exec-hangs-behind-load-balancer.md).

**How it showed.** `pull`, import, export, `gc`, `du` and `check` never returned once their connection had gone silent.

**Cause.** They may take any time, and the probe of their server reached another.

**Fix.** An attempt that has moved no bytes for twice the client's timeout is made again, and each gets four times as long as the last.

**Test.** `test_long_calls_outlast_a_silent_server_behind_a_balancer` in `scenarios/clients/test_python_waits.py`.

**Cost.** A `check` or `du` of over a minute starts again, and can take up to 2.4 times as long in all. An archive that waits that long for its turn goes to the back of the line.
