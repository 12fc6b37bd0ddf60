# Access control lists and birth times

## The problem

An import stored a file's ACL as an xattr, and the mount neither showed nor enforced it. The group bits of such a file's mode are its mask, so the owning group got the rights of the most favoured named user. A `chmod` left the stored list behind, and an export brought it back.

## Who does what

With `FUSE_POSIX_ACL` the kernel enforces the lists, and leaves three things to the daemon: the mode when a list is set, the list when the mode is set, and inheritance. Inheritance needs the umask apart from the mode (`FUSE_DONT_MASK`). Clearing set-group-id needs to know the caller's groups, which only `FUSE_SETXATTR_EXT` tells. Enforcing in the daemon was never an option, since a mount hears of no `open`.

**The mode is the only copy that counts.** An access list repeats nine bits of the mode. Rewriting the list at each `chmod` would have cost a lookup there, and left version 1's stale lists stale. Instead the tree puts the mode's bits into the list whenever it is read. Mounts, exports, diffs and merges then agree, and none of them knows why.

One script of `setfacl`, `chmod`, `cp -a` and `rsync -A` runs on the local disk and in a mount, and the test compares all that `getfacl` then shows.

## What it costs

Microseconds for each call on 20,000 empty files whose names the kernel had cached, from Python. Each range is of three runs of release builds, taken alternately on Linux 7.3 at a load of about 45 on 32 cores.

| | owner, before | owner, now | another user, before | another user, now |
|---|---|---|---|---|
| `stat` | 2.5–2.9 | 2.5–2.9 | 2.9–3.1 | 11–12 |
| `open` and `close`, again | 3.9–4.4 | 4.0–5.5 | 4.3–4.9 | 13–14 |
| first `statx` for a birth time | 2.6–2.9 | 11–14 | 2.6–3.0 | 20–22 |
| creating a file | 29–36 | 32–42 | 30–44 | 38–46 |

**A birth time costs one round trip for each inode.** No listing or lookup can carry one, so a crawl does not spare it. Node and Rust's standard library always ask for it; git and Python do not.

**A user who does not own the top directory pays a round trip for every path through it.** The guess was one for each inode, since the kernel caches lists. That holds for every inode but the root. The kernel makes the root before the features are agreed, and so marks it as never to be cached. A `stat` from a subdirectory took 1.8 µs, and the same from the top took 10.7. Neither a notice, a `chmod` nor a `setfacl` cleared the mark.

The way out would be a dummy root, with the workspace bound from a directory below it. That adds mount calls under the machine's one lock to every resume, and the owner, who runs nearly everything, would gain nothing. It was not built. It will matter once the top directory is a container's root, owned by root and used by others.

## What went wrong

Every test passed as root, and no ordinary user could mount. A mount starts with a blank root that belongs to root, so the kernel now asked for its list, and the blank mount answers `EIO` to whatever it does not know. Saying that there is no list would be cached by kernels that do cache the root's. The blank root now gives its group no rights, and the kernel then asks for no list.
