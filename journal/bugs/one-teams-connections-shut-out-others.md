# One team's connections shut out all others

**Found by** the independent stress test.

**How it showed.** With 2,048 idle connections of one team, another's first was refused.

**Cause.** A server counted by lease, and not by namespace.

**Fix.** It keeps 512 further places for namespaces that have fewer than 64, as the queue does for calls.

**Test.** `one_namespace_cannot_take_every_place` in `crates/control/web/src/ports.rs`.

**Cost.** A server may carry a quarter more.
