# A fork lacked a write that was made while siblings were being mounted

**Found by** the independent test of the core, while it looked for the cause of fork-once-lacked-a-write.md.

**How it showed.** During `fork -n 600 --resume`, a worker took a child's lease from `show`, and wrote a file through `enter`. A `fork` of that child exited 0 and lacked the write, in 6 of 6 tries. The benchmark of the earlier entry writes only after its resume has returned, so this does not explain that one.

**Cause.** A bare `S` skipped the holder's save while the lease was marked as mounting, in the belief that nobody could have its path yet. But a host publishes each mount as it is made, and answers for the whole group at the end.

**Fix.** `once_mounted` waits for any resume that is under way, and the holder is then asked to save. After 2 s the answer is `unavailable`, which clients repeat. It is the loop that already waited for a resume after lost writes, and that case now gets its save too. Merges, commits and reads share it.

**Test.** `a_fork_has_a_holder_save_whose_mount_is_not_yet_answered` in `crates/control/server/tests/sessions/arriving_mounts.rs`.

**Cost.** A call on a bare `S` now waits for a resume of `S` that is under way. `S@saved` does not.
