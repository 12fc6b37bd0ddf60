# Writes succeeded at a lost lease's path

**Found by** the independent test of mounts.

**How it showed.** A program saved results as most do: `mkdir -p PATH/out`, a write, an `fsync`. After a takeover all three
still succeeded, and the files were in no session.

**Cause.** The host removed `<mounts>/<lease>`, and nothing stopped the program from making it again on the machine's own disk.

**Fix.** The lease's directory is swapped, in one `RENAME_EXCHANGE`, for a symlink into `/proc` that leads nowhere. Every look gives
`ENOENT` as before, and `mkdir -p` fails. A starting host does the same for the mounts of a dead one.

| Option | Why not |
|---|---|
| A regular file as the tombstone | Callers would see `ENOTDIR`, where they now catch `ENOENT`. |
| An immutable mount directory | The host must lift the flag for each mount, so in a storm it is off most of the time. We built it later, lifting the flag for one step at a time under a lock. It refused `mkdir` on an idle host. Beside 300 mounts made and removed in a row, in 9.5 s, 651 of 4,731 tries succeeded, so a program that retries gets through. It also outlasts the host, and stops `rm -r`. |
| A read-only bind over the mount directory, with a writable handle in the host | This is the only one that has no limit. It needs root, must outlast the host to protect anything after a stop, and so leaves a mount that nobody removes. An upgraded host would also have to move its live mounts into it, which the kernel refuses under a shared parent. Not built. |
| Tombstones for ever | Our first plan, until we saw that the package keeps mounts in `/run`, whose inodes the whole machine needs. |

**What is left.** A host keeps the newest 50,000 tombstones. A program that first uses its old path after that many later leases
have ended on the same host can make it again. `test_the_path_of_a_long_ended_lease_cannot_be_made_again` is the expected failure.

**Cost.** One inode for each tombstone, and a listing of the directory at every 4,096th mount. The program of 9e01e68 takes a
tombstone for a directory that it cannot remove, and stops. So the hand-over's format has a suffix that makes its trial fail, and
going back needs a restart with an empty mount directory. Tests that wanted the directory empty now allow tombstones and nothing else.

**Test.** `failures::the_path_of_a_mount_that_has_gone_cannot_be_made_again` in `mount/kernel`.

**Leases that ended before an upgrade.** The independent test of operations found that 9e01e68's ended leases got no tombstone from its successor. That is told of the last 16,384, and now lays one for each as it starts, which was not timed. `test_a_path_that_ended_before_an_upgrade_cannot_be_made_again` in `scenarios/test_mount_paths.py` failed without it. Older ones are known to nobody.
