# Making `syncfs` save

## Problem

`syncfs` and `sync -f` return 0 on a plain FUSE mount without telling the daemon. The caller believes that its data is safe.

## Options

| Option | Works on | Cost |
|---|---|---|
| The `FUSE_HAS_SYNCFS` feature | FUSE 7.47, for root | none |
| A `fuseblk` mount on a loop device | Linux 6.18 and later, for root | below |
| Keep a page dirty, and hold its write until the save | nowhere | FUSE write-back either completes at once from a copy, or is not waited for. Not built. |
| Keep an inode dirty, and hold the `SETATTR` that writes it | nowhere | `syncfs` would wait for that, but only the write-back cache ever dirties a FUSE inode. Not built. |
| Keep one page dirty as a bell, and another dirty and locked as a brake | perhaps before 7.0 | A blocked thread for each mount, and a mapping of it in the host, which could then not be killed. Not built. |
| Keep a page of the loop device dirty, and hold its write | perhaps any kernel, for root | The host's own flush is a `syncfs`. It would wait for that page too, and a program's call could ride on its answer. Not built. |
| Make the call fail, by leaving a write-back error | once | The first call clears the error, so a second succeeds. Not built. |

A throwaway script made 1,000 mounts of each kind, on a shared 32-core machine:

| For each mount | Making it | Unmounting | Unreclaimable kernel memory |
|---|---|---|---|
| plain | 0.08 ms | 3.0 ms | 9 KB |
| `fuseblk`, new loop device | 1.2 ms | 2.7 ms | 59 KB |
| `fuseblk`, reused loop device | 0.3 ms | 3.1 ms | 3 KB more than is already held |

## Choice

A host calls `syncfs` on a trial mount of each kind at start-up, and takes the first kind that hears it. Loop devices are bound to an empty memory file and clear themselves, so a crash leaves only free devices, which are used again.

For an ordinary user or an older kernel it cannot be done. `fuse_sync_fs` returns 0 before it sends anything, and the kernel sets its flag only for privileged daemons, because a slow one stalls everyone's `sync`. That is now true of us: `sync` waits for a frozen host. An honest answer is worth that.

A host that cannot hear the call refuses to start, unless its operator passes `--allow-unheard-syncfs`. At first it only logged a warning, which no program that trusts the call would read. A local cluster passes the flag and says so, since a trial has to work anywhere. An upgrade never refuses, which would break every running program.

The 7.47 path follows the published patch and has not been run: no such kernel was at hand. If it is wrong, the trial fails and the host takes a loop device.

## A wrong guess, and a test that could not fail

We assumed that Linux 7.3 had `FUSE_HAS_SYNCFS`. It speaks 7.46. The first test asserted that `syncfs` saves exactly when the mounter says so, and passed with both false. The history checker found the lost writes. The test now also demands a save wherever the kernel allows one.
