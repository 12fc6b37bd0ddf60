# An expired lease stayed held on a host that no server could call

**Found by** the third independent test of the core.

**How it showed.** A firewall stopped the server's calls to a host, and passed the host's own. 58 s after a `ttl` of 2 s had run out, the session was still mounted, and a `resume` was `held`.

**Cause.** An expiry reached the host only as a call. The rule that lets a caller end an expired lease needs a host that is not heard, and this one's heartbeats kept the lease live.

**Fix.** Once the expiry is committed, and the host answers no call, every server names the lease in its replies to heartbeats, as for a revocation. The host then pauses it.

**What was rejected.** Letting a caller end the lease needs no new message, but drops writes that this host can save.

**Test.** `a_term_ends_with_a_save_on_a_host_that_is_heard_and_cannot_be_called` in `crates/testbed/sim/tests/signs_of_life.rs`.

**Cost.** Two messages between nodes have a new field. Each such lease costs a call to every other server, once in 2 s until it is paused.
