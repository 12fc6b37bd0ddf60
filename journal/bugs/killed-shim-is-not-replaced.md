# After its shim was killed, a lease took no more calls

**Found by** the developers.

**How it showed.** Every later `exec`, `put` and `get` was `interrupted`, until the session was paused and resumed.

**Cause.** A new shim would not have known which keys had run.

**Fix.** A shim appends a hash of each key to a file beside its socket before it acts on the call. A successor answers all of those as `interrupted`, and so the first new command too, since the old container's daemons are gone.

**What is left.** A shim of an earlier release, or one whose disk was full, or that has heard of 200,000 keys, leaves no whole file and is not replaced. A successor must be given `--image` again.

**Test.** `test_a_killed_shim_is_replaced` and the two tests after it in `scenarios/commands/test_command_kills.py`.

**Cost.** A write of 16 bytes for each key, with no `fsync`.
