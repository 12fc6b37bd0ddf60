# The edges of holes

## Problem

For `fallocate` the kernel writes back the range, asks us for the hole, and only then zeroes its own
copy of a page that the hole covers in part. It holds no store back meanwhile, and leaves that page
clean. If another thread's store gets the page written back in the gap, the old bytes return to us. The
mount then shows zeros and every fork shows the old bytes, though the two threads share no byte.

Random races showed it in 3 and 4 of 25 rounds, and we first only warned of it. A test that lines the
two threads up left 2,059, 1,498 and 1,647 of 4,096 pages wrong in the save. A warning would not do.

## Options

Only the last was built. The others fell on reading `fs/fuse`.

| option | verdict |
|---|---|
| Ignore the hole's bytes in page writes until the kernel is done | Nothing says when it is done. A later store would be lost. |
| Ignore them if they equal the old bytes | A program may store the same bytes again. |
| Have the kernel drop the pages before we answer, and ignore the hole's bytes until then | Right for whole pages too. But the notice waits for our own answers while it holds the device. A host killed just then never finishes dying, so one tenant's loop could cost a machine. |
| Fetch the kernel's copy with `NOTIFY_RETRIEVE` | It never waits, but may hand over a page that is still being read in. |
| Refuse holes that are not aligned | Breaks every program that punches one, to spare the few that race. |
| Read the kernel's copy by path | A lookup waits for a directory's lock, which `fsync` of that directory holds while it waits for this save. |
| **Read the kernel's copy by file handle, before each cut** | Takes no lock of an inode, and runs in a thread that does not hold the device. 0 of 4,096 pages. |

Only an edge that was written back after its hole is read, so a program that maps nothing pays nothing.
A save takes zeros from the kernel's copy and no other byte, since any other difference is a write that
has yet to reach us.

The first version had a fault of its own, found by reading: after a direct write the kernel's copy is
briefly old, and its zeros would have erased that write. Bytes that a call writes now leave the edge.

## What is left

- A host without `CAP_DAC_READ_SEARCH` cannot open handles, and has the fault as before.
- If the kernel evicts the page in the 2 s before the next save, the old bytes stay, in the mount too.
- So they do in a page wholly inside the hole, which the kernel drops. That takes a store to the very
  bytes that are being punched.
