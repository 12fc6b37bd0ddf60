# A resolver that moves to another loopback address is lost to running leases

**Found by** the independent test of the fixes to sandboxes.

**How it shows.** The machine's `resolv.conf` goes from 127.0.0.53 to 127.0.0.1, and both resolvers stay up. Look-ups in a running sandbox or container then fail, as the command's own error. Release 0.6.0 followed the change.

**Cause.** [Closing the loopback](sandbox-reaches-machines-loopback.md) brought it. slirp4netns follows `resolv.conf`, but `exceptions` in `network/guard.rs` reads it once, and the guard refuses the rest of 127/8.

**Fix.** The guard reads the file again before it refuses port 53. The addresses that it read first stay open too, since the helper remembers one for a second, and a container's own copy of the file may name one.

**Test.** `scenarios/confinement/test_moved_resolver.py`. It covers the sandbox, whose guard is the same code as a container's.

**Cost.** One read of the file for each query to a resolver that has moved.
