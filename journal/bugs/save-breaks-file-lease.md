# A save breaks a program's write lease (open)

**Found by** an independent review of [hearing every `open`](../hearing-every-open.md).

**How it shows.** A program outside any sandbox holds `F_SETLEASE` on a file that it has open for reading and writing. A save kills it with `SIGIO`, or waits 45 s if it ignores that.

**Cause.** The host opens the file to write back its mapped pages, and every `open` breaks a write lease. FUSE is not told of leases, so the host can neither refuse nor see one.

**What was tried.** A program's own descriptor needs no `open`. [leased-write-back.py](../experiments/leased-write-back.py) takes it with `pidfd_getfd`, on a mount under Linux 7.3. The write-back succeeded, and the program lived. It was not built into the host, for these reasons.

| obstacle | seen |
|---|---|
| A lease outlives its descriptor while the file is mapped, which is just when its pages matter. | After its `close` the program had no descriptor to take, and an `open` still killed it. |
| Each save of each open database would have to look for a lease first. | `/proc/locks` took 27 ms, and the `fdinfo` of 500 descriptors 12 ms. Each is the median of five, from Python, on a loaded machine. |
| A lease can be taken between the look and the `open`. | By reasoning. |
| The call needs the right to trace the program, and a host may not even see it. | By reasoning. |

A notice that drops the file's pages also writes them back with no `open`. It is safe only under the inode's lock, which a call that waits for this save may hold, and each save would empty every open database's cache. Holding a descriptor from before each `open` would make `F_SETLEASE` fail, but [made temporary files 1.6 to 6 times slower](known-store-leaves-mtime.md).

**The notice was then built into the host.** In place of opening them, a save marked each open file stale, and waited for its eviction by notice. The test below passed. But a program's `fsync` of a file that it had open for reading and writing had not ended after 20 s, since it holds the lock that its own save waits for. And under an ordinary user's host, programs that stored to their mappings died. By reading, that is the `SIGBUS` of [a refused read of a stale file](known-kb8-failed-write-undoes-stores.md). Both are far worse than this bug, so it was taken out.

That leaves no way that we know of. Linux writes a FUSE file's pages back for a descriptor, for a `syncfs` or as it drops them, and each has now been tried.

**Test.** `test_a_save_breaks_no_file_lease` in `scenarios/mounts/test_file_leases.py` is an expected failure.
