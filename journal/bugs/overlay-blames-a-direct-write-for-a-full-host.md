# A program was blamed for a direct write that a full host had refused

**Found by** an independent test of the overlay.

**How it showed.** The host's disk, an ext4, was full. `dd oflag=direct` in a lease failed, and its command's exit code was reported as its own.

**Cause.** A failed write-back marks the file system, but a failed direct write is told only to its writer. So a lease was to end if its disk was written while the host had under 1 MiB free. A full ext4 still counts up to 16 MiB as free, and the tests had used tmpfs. The room was also looked at only before an output, by when another lease that had ended could have freed its own.

**Fix.** One task samples the room every 20 ms while a host has overlays, and so does each lease before an output or a save. A shortage starts at 256 MiB, or a sixteenth of a small disk. A lease ends if its disk was written and there was a shortage between two of its looks, which are 2 s apart when it is idle. The cache keeps a tenth free, so it causes no shortage by itself.

That was not exact: the host's disk can fail with room to spare, as a thin volume does. And a failed *read*, direct or not, was told only to its program too, which nobody had listed.

**The second fix** is one rule: a lease whose loop device has failed any request ends. Each such request passes the tracepoint `block_rq_error` before its program hears of it. A host attaches twelve instructions of BPF there, which set the device's byte in 1 MiB that the host has mapped. The check before each output and each cut reads that byte.

| option | why not |
|---|---|
| Count the loop device's errors | Its `stat` has no such number, and the kernel's log of them is rate-limited. |
| The same tracepoint with a ring on each core | One lease's flood of errors would overflow it, and end the leases of every host on the machine. We first rejected the tracepoint for those rings and for tracefs. BPF needs no ring, and tracefs can be read through a mount that is attached nowhere. |
| A BPF map that is read by system calls | The kernel skips a tracepoint's programs on a core that is in such a call, so the checks themselves would lose events. |
| A raw tracepoint, which is never skipped | It gets only a pointer, and the kernel lets only a program under the GPL follow that. |
| Have ext4 buffer direct writes | It does so only with `data=journal`, encryption or inline data, and reads would remain. |
| Reserve the disk's room | The whole quota for each lease. |

**A skipped run** still happens if another tool's BPF has the core. From Linux 6.7 on, as we recall its source, the kernel counts those, and one ends every overlay's lease on the host. That was not provoked. An older kernel leaves no trace of it, so that remains a known issue. A second count of all failures, from a raw tracepoint, could show it there too.

**No program of ours could cause a failure,** which would void its zero. We tried buffers at offsets of 1, 4, 512 and 1,024 bytes, vectors of 512 bytes, `RWF_NOWAIT` and `FALLOC_FL_ZERO_RANGE`, with the host's disk on ext4, on ext4 with sectors of 4 KiB, and on tmpfs, all on Linux 7.3. A request that the host's file system does not support is no failure.

**The samples of room stay.** In Linux 6.15's source a loop device takes a short write to its file for a whole one, and a full tmpfs gives those. No tracepoint would fire. On 7.3 such a write fails, as it should.

**Tests.** In `scenarios/overlay/test_faults.py`: `test_no_program_is_blamed_for_a_direct_write_to_a_full_host`, `test_no_program_is_blamed_for_a_direct_write_that_a_roomy_host_has_failed` and `test_no_program_is_blamed_for_a_read_that_the_hosts_disk_has_failed`. The last two got exit 1 before.

**Cost.** Fifty `statvfs` a second on a host, and one `statvfs` and one `bpf` call for each output, which was not measured. Leases end a little before the disk is really full. A host that cannot attach the program mounts no overlay.
