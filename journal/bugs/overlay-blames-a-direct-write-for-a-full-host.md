# A program was blamed for a direct write that a full host had refused

**Found by** an independent test of the overlay.

**How it showed.** The host's disk, an ext4, was full. `dd oflag=direct` in a lease failed, and its command's exit code was reported as its own.

**Cause.** A failed write-back marks the file system, but a failed direct write is told only to its writer. So a lease was to end if its disk was written while the host had under 1 MiB free. A full ext4 still counts up to 16 MiB as free, and the tests had used tmpfs. The room was also looked at only before an output, by when another lease that had ended could have freed its own.

**Fix.** One task samples the room every 20 ms while a host has overlays, and so does each lease before an output or a save. A shortage starts at 256 MiB, or a sixteenth of a small disk. A lease ends if its disk was written and there was a shortage between two of its looks, which are 2 s apart when it is idle. The cache keeps a tenth free, so it causes no shortage by itself.

**It is not exact.** Something else could take the whole margin and give it back within 20 ms, or the host's disk could fail one write with room to spare. No byte is wrong then, but the program sees the error, as it would under Docker. These ways to close that were rejected from the source of Linux 6.12:

| option | why not |
|---|---|
| Count the loop device's errors | Its `stat` has no such number, and the kernel's log of them is rate-limited. |
| The tracepoint `block_rq_error` | It needs tracefs, and a ring on each core. |
| Have ext4 buffer direct writes | It does so only with `data=journal`, encryption or inline data. |
| Reserve the disk's room | The whole quota for each lease. |

**Test.** `test_no_program_is_blamed_for_a_direct_write_to_a_full_host`, with the room freed again and not.

**Cost.** Fifty `statvfs` a second on a host, and one for each output. Leases end a little before the disk is really full.
