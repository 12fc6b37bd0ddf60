# `get` calls that waited for one host held up all others

**Found by** the independent review of the bounds on a server's memory, which caused it.

**How it showed.** With 200 calls waiting for a host that had no store, a read of 5 bytes from a healthy host took 29 s.

**Cause.** A server had 64 turns for all of its `get` calls, first come, first served.

**Fix.** The turns are now where the host is known. Each host has one of its own, and may take 32 of the 64 that are shared.

**Test.** `test_gets_from_one_host_hold_up_none_from_another` in `scenarios/overload/test_shared_turns.py`, and the tests in `crates/control/server/src/host_calls/replies.rs`.

**Cost.** One host gets 33 calls at once from a server, and not 64. Each further host can add one reply to a server's memory.
