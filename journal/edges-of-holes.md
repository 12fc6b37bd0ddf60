# The edges of holes

The watch described here is gone, and holes are refused: see [one-path-for-file-data.md](one-path-for-file-data.md).

## Problem

For `fallocate` the kernel writes back the range, asks us for the hole, and only then zeroes its own
copy of a page that the hole covers in part. It holds no store back meanwhile, and leaves that page
clean. If another thread's store gets the page written back in the gap, the old bytes return to us. The
mount then shows zeros and every fork shows the old bytes, though the two threads share no byte.

Random races showed it in 3 and 4 of 25 rounds, and we first only warned of it. A test that lines the
two threads up left 2,059, 1,498 and 1,647 of 4,096 pages wrong in the save.

## Options

The last two were built. The others fell on reading `fs/fuse`.

| option | verdict |
|---|---|
| Ignore a page's bytes in the hole if they equal the old ones | A program may store the same bytes again. |
| Have the kernel drop the pages before we answer | Right for whole pages too. But the notice waits for our own answers while it holds the device. A host killed just then never finishes dying, so one tenant's loop could cost a machine. |
| Fetch the kernel's copy with `NOTIFY_RETRIEVE` | It may hand over a page that is still being read in. |
| Refuse holes that are not aligned | Breaks every program that punches one, to spare the few that race. |
| Before each cut, read the kernel's copy and take its zeros (`6585b52`) | Passed the test, and was worse than the fault. See below. |
| **Ignore a page's bytes in the hole until the call has ended** | 0 of 4,096 pages. |

We had ruled the last one out, since FUSE does not say when the call ends. But inotify does: the event
comes after the zeroing and before the return. While a one-shot watch is still there, no program can
have stored after the call, so ignoring is safe. From Linux 6.16 the zeroing waits for our answer to a
write of that page, so every stale write finds the watch still there.

## Repairing afterwards failed

The [history checker](history-checker.md) and a stress test with a model found four faults in it.

| fault | seen |
|---|---|
| A `write` is in the kernel's page before it reaches us, so a save took its zeros and not its other bytes. | 132 of 200 tries |
| On older kernels, closing the file takes the inode's lock, which `fsync` holds while it waits for the save. | a certain hang on 6.1 and 6.12 |
| A truncation drops the kernel's copy, and the old bytes came back in the mount too. | 6 of 6 rounds |
| The comparison started over whenever the page was written back. | `fsync` took up to 2.7 s |

The wrong guess was that the kernel's copy is the truth. It is ahead of us, behind us or gone, depending
on what else the program does. The watch acts while the caller still holds the inode's lock, touches no
save, and takes none of a file's bytes from anywhere.

## Upgrades

A watch does not outlast an `exec`, which left 8 wrong pages in 46 upgrades. A mount that is about to
freeze now lets its holes finish, and parks new requests for them, which its successor answers.

That showed an older gap, by reading. A successor served programs a moment before its workspace knew the
mount, so an `fsync` just then would not have flushed other files' mapped pages. An inherited workspace
now waits for its mount.

## The watch failed too, at first

Each version passed its own tests. Stress tests written from the documents then broke it.

| fault | cause | now |
|---|---|---|
| A signal to any program during an upgrade wedged its mount. | The successor parked every request. An interrupt for one got `EAGAIN`, so the kernel sent it again ahead of all else. | Only holes are parked, and their interrupts are taken. |
| 1,000 mounts with new holes hung the host. | Their flushes took all 512 blocking threads, and their page writes needed one more to check the watch. | Any thread reads the watch from `/proc`. |
| A store after a loop device's punch was lost. | That call fires no watch, so the hole never ended. | Only programs' calls are watched. |
| With a 1 ms timer in the program, 16 of 20 rounds of upgrades refilled a hole. | Any signal took a request out of parking. | Only a fatal one does. |

An unaligned punch went from 8 to 242 µs, since adding the watch takes a thread of its own.

## What is left

- A host that is not root cannot open a file by its handle to watch it, and before Linux 6.16 a stale
  write can come late. Both need `--allow-unheard-syncfs` to start at all.
- A loop device's punch has the fault as before: 60 of 1,000 pages with the threads lined up.
- A program that handles a signal while its punch is parked, and is then killed, waits for the upgrade:
  28 s, when an outage made that time out.
- Another thread's change to the file fires the watch early, if that thread was preempted between
  releasing the inode and its own event for the whole of our round trip. We have not seen it.
- The kernel drops a page that is wholly inside the hole, and a stale write of it stays. That takes a store
  to the very bytes that are being punched.
- A direct write into a page that another thread stores to can be lost. `open(2)` warns against that mix.
