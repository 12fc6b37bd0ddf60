# `check` failed while a server of 0.6.0 led the bases' shard

**Found by** the independent test of the fix for shared inode numbers. No release had this.

**How it showed.** `check` through a new server exited 5.

**Cause.** The search for shared numbers was a new call to that shard's leader.

**Fix.** The checking server opens the base as `cat` does, and searches it itself. That also takes the work off the leader.

**Test.** There is none with an older leader, since format 5 has since made such a cluster impossible to start. `crates/cli/tests/old_stores/built.rs` covers the search.

**Cost.** None.
