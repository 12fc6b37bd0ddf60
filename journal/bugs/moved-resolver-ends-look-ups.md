# A resolver that moves to another loopback address is lost to running leases

**Found by** the independent test of the fixes to sandboxes. It is open.

**How it shows.** The machine's `resolv.conf` goes from 127.0.0.53 to 127.0.0.1, and both resolvers stay up. Look-ups in a running sandbox or container then fail, as the command's own error. Release 0.6.0 followed the change.

**Cause.** [Closing the loopback](sandbox-reaches-machines-loopback.md) brought it. slirp4netns follows `resolv.conf`, but `exceptions` in `network/guard.rs` reads it once, and the guard refuses the rest of 127/8.

**Not tried.** The guard could read the file again before it refuses port 53.

**Test.** `scenarios/confinement/test_moved_resolver.py` is an expected failure. It covers the sandbox.
