# Release 0.8, which has not yet passed CI

`release-0.8.patch` holds 79 commits on `ab8ae9a4`: merge zones, one rule for a lapse, sealed sessions, one rule for time limits, stored format 6, a shorter CI, and their journal. Apply it, and then delete both files:

```sh
git am --keep-cr --whitespace=nowarn journal/experiments/release-0.8.patch
```

Three runs of `.ci/run` each failed on different tests. The patch mends those of the first two. These are from the third, and are not mended.

| test | how it fails | lead |
|---|---|---|
| `stale_pages::written_files_stay_cached_while_no_write_fails` | The last read gets `EIO`, in 4 of 60 runs by itself. | The cause is unknown, and so is its rate on `ab8ae9a4`. The patch changes the mount, for the output gate and for time limits. |
| `indexes::whatever_else_an_index_lists_is_passed_over` | An import through a link with `..` got `EAGAIN`, once. | `openat2` with `RESOLVE_BENEATH` may give that when a rename or a mount races with it, and `crates/files/disk/src/root.rs` should then try again. That is by reading. The patch does not change that crate. |
