# Clients avoided every leader after a restart

**Found by** [the restart of all servers](../full-size-step.md#the-bad-day). Servers passed on 1 call in 70 before it, and about 9 in 10 after it.

**Cause.** Other servers may go on naming a leader that a client cannot reach. So Python's client ignored, for 300 s, any that had once failed to answer, and after a restart all had. The Rust client did the same for 60 s, after any call
that needed a second try.

**Fix.** When an answer names such a leader, the client asks it something cheap in the background, about once a second, and uses it again once it has answered. A shorter time would not do, since each try at a leader that is really out of reach costs a caller up to 4 s.

**Cost.** One request a second to a leader that is out of reach, for as long as other servers name it. The Rust client makes one for each of its shards.
