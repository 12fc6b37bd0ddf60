# One fixed path for every lease

## Problem

Each lease has its own path, so that an old process never lands in a new mount. Tools record that path. A fork's `pip install` ran the parent's interpreter and installed into the parent, and after a resume `pip` did not start at all.

## Where the path is stored

It could have been a field of the base's row, and then of each grant and each answer to a resume. It is instead an attribute of inode 0 in the tree, which no file has. Forks, merges and collection carry it with no change, and `enter` reads it from the mount, with no token and no server. An import with `--at` costs one more small pack.

## Hiding other leases

A new mount namespace starts with a copy of every mount. Medians of 21 starts of `true`, with a debug build on a busy 32-core machine (load 25):

| | 2 mounts | 1,002 mounts |
|---|---|---|
| `enter --in-place`, which makes no namespace | 12 ms | 22 ms |
| `enter`, as root and as `nobody` | 22 ms | 50 and 56 ms |
| a script that only unmounts each lease in a new namespace | 8 ms | 515 ms |

Each unmount waits for an RCU grace period. So `enter` builds a new root from copies of everything else, and detaches the old one in one call.

Making the host's directory of mounts a mount itself would also take one call. But each host on the machine would need one, it changes what a crashed host leaves behind, and an ordinary user could not use it.

The namespace is private. As a slave it would receive every later lease, and each new mount would cost the host a copy for each running command.

## Ordinary users

In a user namespace the kernel locks inherited mounts to their parents, so that nobody uncovers what root covered. No lease can be unmounted there, and no directory above one can be copied without it. Only the whole old root can go. So each directory on the way to a lease becomes a tmpfs with a copy of each entry.

That cannot be done to a directory that the user writes to. A file made in a stand-in for `/tmp` or the home would vanish, and a read-only stand-in would break most programs. There the leases are covered. We expected covered mounts to stay alive, and they do not: when the host removes a mount point, the kernel detaches it in every namespace. A test holds us to that.

Stand-ins were at first read-only for root too, so that a missing fixed path left no trace on the machine. Tasks then could not `mkdir /out`, and `find / -xdev` found nothing. Root now makes the empty directory on the machine.

## Nesting

A nested `run` used to find its mount through the nearest ancestor process that could see it. That handed any lease to root's command, and needed the cluster's directory. It went when [each lease got a sandbox](lease-sandbox.md), and `--in-place` is now the way to nest.
