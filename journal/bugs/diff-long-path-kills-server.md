# One `diff` with a long path took a server past its memory

**Found by** the independent test of stress.

**How it showed.** A patch for one path of 200,000 components asked for 80 GB, with a read-only token. The client's retries then went to each server in turn.

**Cause.** A patch keeps every ancestor of each named path, which is quadratic, and nothing was charged for it.

**Fix.** A named path over 8 KiB is `invalid`, as one in a tree is. That alone leaves 4 GB for 128 paths, so the ancestors are charged to
the job before they are made.

**Cost.** None for paths that exist in practice.

**Test.** `test_long_paths_in_a_diff_kill_no_server` in `scenarios`.
