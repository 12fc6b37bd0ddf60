# Making `syncfs` save

## Problem

`syncfs` and `sync -f` return 0 on a plain FUSE mount without telling the daemon. The caller believes that its data is safe.

## Options

| Option | Works on | Cost |
|---|---|---|
| The `FUSE_HAS_SYNCFS` feature | FUSE 7.47, for root | none |
| A `fuseblk` mount on a loop device | Linux 6.18 and later, for root | below |
| Keep a page dirty, and hold its write until the save | nowhere | FUSE write-back either completes at once from a copy, or is not waited for. Not built. |

A throwaway script made 1,000 mounts of each kind, on a shared 32-core machine:

| For each mount | Making it | Unmounting | Unreclaimable kernel memory |
|---|---|---|---|
| plain | 0.08 ms | 3.0 ms | 9 KB |
| `fuseblk`, new loop device | 1.2 ms | 2.7 ms | 59 KB |
| `fuseblk`, reused loop device | 0.3 ms | 3.1 ms | 3 KB more than is already held |

## Choice

A host tries a mount at start-up, and takes the first kind that hears `syncfs`. Loop devices are bound to an empty memory file and clear themselves, so a crash leaves only free devices, which are used again.

For an ordinary user or an older kernel it cannot be done. `fuse_sync_fs` returns 0 before it sends anything, and the kernel sets its flag only for privileged daemons, because a slow one stalls everyone's `sync`. That is now true of us: `sync` waits for a frozen host. An honest answer is worth that.

The 7.47 path follows the published patch and has not been run: no such kernel was at hand.

## A wrong guess, and a test that could not fail

We assumed that Linux 7.3 had `FUSE_HAS_SYNCFS`. It speaks 7.46. The first test asserted that `syncfs` saves exactly when the mounter says so, and passed with both false. The history checker found the lost writes. The test now also demands a save wherever the kernel allows one.
