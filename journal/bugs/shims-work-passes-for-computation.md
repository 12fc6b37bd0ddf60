# The shim's own work passed for the task's computation

**Found by** a loaded run of the adapters' endless loops. No release had it.

**How it showed.** Beside four busy loops for each core, a loop of saves reached Inspect's limit of 2 s after 3.1 s. Of its 2.9 s of waits, the host had reported 0.7. It happened once.

**Cause.** By reading, a lease's clock looked at the shim's threads as well as the container's. Those wake several times a second, and on a loaded host they wait for a core. That this caused the one run is not shown.

**Fix.** The clock looks only below the shim.

**Test.** `a_busy_parent_is_left_out_of_what_is_below_it` in `crates/hosting/exec/src/threads.rs`.
