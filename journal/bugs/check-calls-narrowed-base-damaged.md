# `check` called a sound base damaged while the collector ran

**Found by** the independent test of operators' tools.

**How it showed.** After a series of imports that shared data, `check` beside `gc` exited 1, and said that a shard did not keep a base's data. A later check passed.

**Cause.** Narrowing committed all its new uses first, and then each pin. The wide pin still kept the data, but `check` takes a use with no pin for damage.

**Fix.** Each use is committed with its pin. Having `check` ask again would not do, since a server that died in between left the gap until the next pass.

**Test.** `crates/control/gc/tests/model/series.rs` asks at every stop of the pass. Its first version passed without the fix, since the last base shared only with those that it had pinned itself.

**Cost.** None.
