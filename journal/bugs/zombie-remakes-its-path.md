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

**The limit, and its end.** At first a host kept only the newest 50,000 tombstones, so a program that used its old path after that many
later leases could make it again. Now none is removed. A host's first 50,000 leases lie where they did, and later ones lie at
`<mounts>/bN/bN/<lease>`, 128 to an inner batch and 128 of those to an outer one. A batch whose leases have all ended is swapped for
one tombstone. So 16,384 leases leave one inode, as does each run of the host, and a live lease keeps at most 256 more.
Whoever knows only a lease's id finds its batch by a link in `<mounts>/.batched`, which goes with the lease.

| Option | Why not |
|---|---|
| One level, with batches of 4,096 | One live lease keeps its whole batch. Two hundred long leases among short ones would take 800,000 inodes of `/run`. |
| Batches from the first lease on | It is one layout less, but changes the path on every host, to mend what only the busiest can meet. The price of our choice is that a script which builds paths itself works until a host's 50,000th lease. |
| Fold a batch when a listing finds only tombstones | A listing can miss a directory that is being renamed. Each mount holds a reference to its batch instead, and the listing is a second check. |

**Cost.** One inode for each tombstone, and one more `readlink` to find a lease's path. The program of 9e01e68 takes a
tombstone for a directory that it cannot remove, and stops. So the hand-over's format has a suffix that makes its trial fail, and
going back needs a restart with an empty mount directory. Tests that wanted the directory empty now allow tombstones and nothing else.

**Test.** `failures::the_path_of_a_mount_that_has_gone_cannot_be_made_again` in `fuse/kernel`, `scenarios/mounts/test_mount_paths.py`, and `every_path_stays_covered_by_few_inodes` beside the batches.

**Leases that ended before an upgrade.** 0.4 laid no tombstones, so 0.5 laid one for each ended lease that it was told of in a hand-over. That went, with its test, when hand-overs from earlier releases were refused.
