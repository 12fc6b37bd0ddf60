# What a container had sent over TCP was dropped at a pause

**Found by** a review of [the same fix for `run`](run-drops-sent-data.md).

**How it showed.** A command wrote 20 MB to a slow receiver and exited 0. After a `pause`, the receiver got 16 or 17 MB and a clean end.

**Cause.** The network's helper is in the shim's PID namespace, and died with it.

**Fix.** Once the container is dead, the shim lifts the limit on the send buffers of the helper's connections. The helper then hands everything to the machine's kernel, which delivers it. A connection that is still open after 2 s is reset, so that it has no clean end.

**Options that lost.** The helper cannot outlast the shim, and to wait for a slow receiver would hold up the lease's end.

**What is left.** gVisor's own buffers die with it, so its open connections are reset. No test covers the reset.

**Test.** `test_a_pause_delivers_what_a_container_sent` in `scenarios/commands/test_sent_data.py`.

**Cost.** The end of a lease with a connection that does not close takes 2 s longer.
