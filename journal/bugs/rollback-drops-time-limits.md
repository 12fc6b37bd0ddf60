# Going back to an older program dropped time limits

**Found by** the independent test of operators' tools.

**How it showed.** A host was handed over to the program of 3345043 while a container ran. `exec --time-limit 1 -- sleep 5` then exited 0.

**Cause.** The trial compared only the format of the hand-over. Shims outlive it, and ask their host for things that an older one lacks.

**Fix.** The trial also has the new program give its version of the calls between nodes, and refuses a lower one or none. The releases so far were already refused, since the hand-over's format has changed for another reason; this keeps it so when only the calls change.

**Test.** `a_program_that_could_not_adopt_the_mounts_is_not_started` in `crates/cli/tests/upgrades.rs`.

**Cost.** Going back takes draining the host and restarting it.
