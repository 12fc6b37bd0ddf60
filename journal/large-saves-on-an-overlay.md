# A large save holds an overlay's network

## Problem

On FUSE a large sync call waits for its save, so frames never wait for over 6 MiB. On an overlay the kernel answers the call, and the frames wait instead. With a store of 4 MB/s, a request that followed a sync of 48 MiB timed out, and was scored.

## Options

Only the last was built. The others were rejected from what we know of the kernel.

| option | verdict |
|---|---|
| hold the call by a seccomp notification | a signal could then fail any `fsync` with `EINTR`. It would also miss `O_SYNC`, and a large write that follows a small sync |
| freeze the container while its frames are held | its timers run on, so `alarm` and any deadline still expire |
| freeze the disk once 6 MiB are unsaved | a program writes over 100 MiB in the time that a freeze takes to begin |
| throttle the loop device to the store's rate | that rate is a guess, and page cache would still run ahead |
| count only real sync calls, and not write-back | it makes the hold rarer, but a copy-up and pip both call `fsync` |
| refuse a network on an overlay | installs are what overlays are for |
| give no score to any command whose frames were so held | every large install would raise an error |
| **give none to such a command if it fails** | chosen |

This trades a wrong score for a lost one, which a program can bring about. It holds only on an overlay, and only if frames waited for a second. At first that wait also had to upload over 6 MiB. A tester showed that 60,000 empty files, or a log that compresses well, hold frames as long and upload less, so the bytes no longer count (`test_a_long_save_of_few_bytes_fails_no_request_with_a_score`).
