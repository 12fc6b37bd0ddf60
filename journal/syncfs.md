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
| Keep a page of the loop device dirty, and hold its write | Linux 6.1 and later, for root | Built as the doorbell, below. |
| Make the call fail, by leaving a write-back error | once | The first call clears the error, so a second succeeds. Not built. |

A throwaway script made 1,000 mounts of each kind, on a shared 32-core machine:

| For each mount | Making it | Unmounting | Unreclaimable kernel memory |
|---|---|---|---|
| plain | 0.08 ms | 3.0 ms | 9 KB |
| `fuseblk`, new loop device | 1.2 ms | 2.7 ms | 59 KB |
| `fuseblk`, reused loop device | 0.3 ms | 3.1 ms | 3 KB more than is already held |

## Choice

A host calls `syncfs` on a trial mount of each kind at start-up, and takes the first kind that hears it. Loop devices are bound to an empty memory file and clear themselves, so a crash leaves only free devices, which are used again.

For an ordinary user it cannot be done. `fuse_sync_fs` returns 0 before it sends anything, and the kernel sets its flag only for privileged daemons, because a slow one stalls everyone's `sync`. That is now true of us: `sync` waits for a frozen host. An honest answer is worth that.

A host that cannot hear the call refuses to start, unless its operator passes `--allow-unheard-syncfs`. At first it only logged a warning, which no program that trusts the call would read. A local cluster at first passed the flag by itself and warned, and lost 5 of 5 writes after `sync -f` in a crash. It now refuses too. The demo and the benchmarks pass the flag, since they run only commands of our own. An upgrade never refuses, which would break every running program.

The 7.47 path follows the published patch and has not been run: no such kernel was at hand. If it is wrong, the trial fails and the host takes a loop device.

## The doorbell, for kernels before 6.18

`sync_filesystem` ends with `sync_blockdev`, on every kernel and for any file system. The host keeps the one page of the loop device dirty, and backs the device by a FUSE file of its own, so the call ends in a write that the host can hold. It dirties the page again *before* it saves, which is what keeps a second caller from riding on the first one's save.

The obstacle was the host's own flush of mapped pages, itself a `syncfs`, which would wait for the save that it is part of.

| Way round it | Outcome |
|---|---|
| Tell the host's ring from a program's | The write comes from a kernel worker, and carries nothing of its caller. |
| Start the flush and do not wait for it | Nothing says how far it has come but `/proc/PID/wchan`. Each flush would also ring, and start another save. |
| Make every save a `syncfs`, and cut on each ring | The kernel's own write-back rings every 30 s with no flush before it, which breaks the rule for cuts. |
| Flush only the files that are open for reading and writing | Chosen. Only those can have dirty pages. The host reaches each by `open_by_handle_at`, and calls `sync_file_range`. |

The price is that such a mount must answer `OPEN`, which others switch off. So it is the third kind that a host tries, and recent kernels never use it. A hidden flag forces it, so that it is tested on every kernel.

The first version simply closed the bell at unmount. Every pause then left "Buffer I/O error on dev loop0" in the kernel's log, which is what monitors drain machines for. A mount with nothing unsaved now lets the page be written first.

One weakness is left. A block device keeps one error flag, which the first waiter clears. Linux 6.1 also records the error on the mount, for each open descriptor, but 6.12 does not. A write-back that the host never answers would put an error there when the host dies. We did not build it, since from 6.16 `syncfs` may wait for such a write.

A seccomp notification was the other lead. It catches only commands that we start, needs `no_new_privs` without privilege, which breaks `sudo`, and does not nest.

## A wrong guess, and a test that could not fail

We assumed that Linux 7.3 had `FUSE_HAS_SYNCFS`. It speaks 7.46. The first test asserted that `syncfs` saves exactly when the mounter says so, and passed with both false. The history checker found the lost writes. The test now also demands a save wherever the kernel allows one.
