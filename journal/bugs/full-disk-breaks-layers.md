# A host's full disk broke a sandbox's layers, and commands were blamed

**Found by** a later independent test of clients.

**How it showed.** With the disk of `--cache-dir` full, a write to the home succeeded. A later read of it failed with `EIO`, and an `fsync` with `ENOSPC`, and both were the command's own exit.

**Cause.** The layers' file system lies in a sparse file. Its write-back failed, and no outcome looked at that.

**Fix.** The watch on a sandbox also reads ext4's counts of warnings and errors for that device. If one is not 0, the sandbox is ended and its commands are `interrupted`. A failed write of data is only a warning there.

**Options that lost.** To reserve the room would take the whole quota for each sandbox.

**Direct writes.** ext4 counts nothing for a failed `O_DIRECT` write, which therefore stayed the command's own `ENOSPC`. The disks now have a journal of 4 MiB and are mounted with `data=journal`, under which ext4 sends direct writes through the cache. Looking at the free space of the host's disk would have cost nothing, but misses a disk that is full only between two looks, or that fails in another way.

**Test.** `scenarios/outcomes/test_full_layer_disks.py`.

**Cost.** Three reads of `/sys` at each look. The journal takes a kernel thread for each sandbox, and data now reaches the host's disk as it is written. The table has three runs of each on a bare loop device, with a journal of 16 MiB, on a machine that was compiling. The containers of `exec` have no such disk.

| | no journal | `data=journal` |
|---|---|---|
| write 400 MiB | 0.24 to 0.36 s | 1.75 to 1.88 s |
| make 10,000 files of 8 KB | 0.89 to 0.96 s | 1.13 to 1.27 s |
| mount | 12 to 20 ms | 13 to 19 ms |
