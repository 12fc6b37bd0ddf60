# Stores to mapped pages, and cuts

The gate's timeouts and its limit of three flushes were later [replaced](one-path-for-file-data.md#the-gate-stays). So were the answers to [a store over quota](bugs/stores-past-the-quota-end-the-lease.md) and to [a store alone](bugs/known-lone-store-waits-for-save.md).

## Problem

Unsynced writes may be lost only as a trailing suffix. A store to a mapped page sends no message, so a save first has the kernel write dirty pages back, and then cuts. Three things broke the promise.

## A change between the flush and the cut

A program stored a number to a mapped file, wrote it to another, and repeated that. In 93 of 100 saves the written number was ahead of the stored one. A linker that fills a mapping and renames the result has the same shape.

| Option | Verdict |
|---|---|
| Call it a race, and order stores by their write-back | What we had. It saves states that never were. |
| Cut, flush, and cut again if any page came | Exact when it ends, but it never ends beside such a program. |
| Make changes wait from the start of the flush to the cut | Chosen: 0 of 100. A change waits for one cut at most, and only if it arrives during a flush. |

The flush can need a change that is waiting. The kernel writes back none of a file's pages during its truncation, and a write can hold a page's lock. So a truncation goes ahead at once in the first flush and after 10 ms in a later one, and anything else after 1 s. The flush is then done again, three times at most, since a save must end.

Stores that race a flush are still not ordered among themselves. Withholding the answers to page writes would stop the program at its next store, but `syncfs` waits for those answers, so we could not learn that all had come.

## A store over quota

Its write-back got `EDQUOT`, the page stayed in the cache as clean, and later saves succeeded without it.

| Option | Verdict |
|---|---|
| Leave it for `msync` to report | What we had. `forklog sync` then vouches for a file with a gap. |
| End the lease | Keeps the promise, but one page costs every unsaved write. |
| Never refuse | A sparse mapped file would have no quota. |
| An overdraft, and past it end the lease | Chosen. Other writes get `EDQUOT` first, so most programs stop in time. |

## A seek for data

The kernel sends `LSEEK` without writing back, so a page stored into a hole was reported as a hole, and `cp` skips holes. A seek in a file that has holes now flushes first. `tar --sparse` does not even seek if `st_blocks` is 0, so a file with a size shows at least one block.

## Left as they are

- **A store that races a pause** is lost with no error. Nothing has vouched for it, and every later change fails with `EROFS`, so it is part of a trailing suffix.
- **A store alone** waits for the kernel's own write-back, about 30 s. Only polling every mount could find it sooner, and an idle mount must use no CPU. A save that finds stores now asks for another in 2 s, so a program that keeps storing waits that long once.
- **The save for an upgrade** flushes, and only then freezes the mount. A store in between is missing from that save, so the successor saves again at once.
