# One deep image aborted a host, and again after each restart

**Found by** the independent test of stress.

**How it showed.** An image with directories 20,000 deep ran well. When its copy was evicted the host's stack overflowed, and the
leftover did the same to the next image after every restart.

**Cause.** `std::fs::remove_dir_all` recurses.

**Fix.** `remove_tree` moves each inner directory up to the top and empties it there, so it needs no stack, four descriptors and no `..`.
We chose that over refusing deep images because a command can also make such a tree in its lease's directory on the host. A copy that will
not go is logged, and fails no other image.

**Cost.** One rename for each directory that is removed.

**Tests.** `test_evicting_a_deep_image_kills_no_host` in `scenarios`, and the test in `disk/src/remove.rs`.
