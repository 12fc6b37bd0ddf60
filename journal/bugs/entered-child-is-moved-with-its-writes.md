# A child was moved to another host after a program had written in it

**Found by** the independent test of the core.

**How it showed.** During `fork -n 600 --resume`, a worker took a child's lease from `show`, and wrote through `enter`. The host stalled for 3 s. The spawn moved the child, and the session had its old bytes and was not `held`.

**Cause.** A lease may move only while no caller knows of it, and the spawn keeps track of whom it has answered. But `show`, `list` and `graph` named the lease from its commit on, and `enter` needs only that id.

**Fix.** They name no holder until the host has answered for the mount. The resume has not returned by then, so the listing simply comes before it.

Having the host keep `enter` out until a server says that the lease stays was rejected: it would add a call to the host to every resume.

**Test.** `no_listing_names_a_lease_that_may_still_move` in `crates/control/server/tests/sessions/arriving_mounts.rs`.

**Cost.** For the moment of a mount, a session shows no holder while another resume of it is `held`.

**What was left.** [A repeat could still move a lease](repeat-moves-a-listed-lease.md) that a new leader had listed.
