# A shim's starter panics when its call is cancelled

**Found by** the recorded check of promises, with callers that hang up.

**How it showed.** A panic in the host's log. The host and its leases went on.

**Cause.** The starter prints its answer with `println!`, and nobody reads that pipe any more.

**What is left.** It is open, with no fix tried and no test yet.
