# `fsync` in the background

## Problem

Each `fsync` is a commit, which takes a PUT. `dpkg` calls it for every file, so installing a compiler took 23
times as long as on ext4. In a rollout nobody needs those saves: the trainer saves with `sync`, `pause` or `fork`.

## Options

| option | verdict |
|---|---|
| Ignore `fsync`, and leave it to the save that follows in 2 s | Fewest commits, but a crash would lose up to 2 s of what a program thought safe. |
| Tell the kernel `ENOSYS`, so that it stops asking | Saves a round trip, but `fsync` could never fail on a fenced mount, and a spare could not serve both modes. |
| **Start a save, and return** | Chosen. Saves that overlap share a commit, so the loss is about two commits' time. |

Only the last was built. After a pause's last cut it waits as before, since no save can follow.

The mode travels with each resume and is not stored, so no fork inherits weaker saves by accident. Its default
is left out of a request's JSON, because stored keys are matched by a hash of those bytes.

## Measured

One process wrote 20 KB, called `fsync` and renamed the file, under the `s3` profile on a loaded machine.

| | ms for each file | commits |
|---|---|---|
| `wait`, 200 files | 49 | 201 |
| `background`, 5,000 files, two runs | 0.3 and 0.6 | 30 and 60 |
| the local disk, 200 files, two runs | 4.5 and 7.8 | |

`dpkg` itself was not timed.
