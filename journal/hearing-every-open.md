# Hearing every `open`

A mount used to tell the kernel not to send `OPEN`, unless it had a doorbell. Now all hear it. A host then knows which files can have dirty pages, and can have a file's pages dropped by opening it. That mended [stores behind a truncation](bugs/known-kb7-truncation-holds-back-stores.md) and [under a failed write](bugs/known-kb8-failed-write-undoes-stores.md) for an ordinary user's host, [a save that never ended](bugs/save-never-ends-beside-dirty-ranges.md), and [a hang after a kill](bugs/mount-hangs-after-host-and-helpers-die.md). It did not mend [a late `mtime`](bugs/known-store-leaves-mtime.md).

## Cost

Each figure is the median of five rounds, with development builds on Linux 7.3. The machine's 32 cores had a load of about 150, so only the orders of size mean much.

| | before | after |
|---|---|---|
| `open` and `close` of a cached file from Python, three runs | 4, 4, 7 µs | 24, 25, 28 µs |
| a warm `grep -r` of 7,955 files, one run | 0.20 s | 0.40 s |
| `cp -r` of them, one run | 2.9 s | 2.6 s |

An `open` also waits while its host is frozen. Root's hosts before Linux 6.18 paid all this already.

The host's own `open` breaks a program's write lease on that file, as their saves always did. Other hosts now do so too, in a save if they are not root's, and otherwise as they drop or check pages. `test_a_save_breaks_no_file_lease` is the expected failure. [The cures that were tried](bugs/save-breaks-file-lease.md) fall short. A pause at first also waited 45 s for such a program, which an independent review found. That `open` now does not block, and the pages go by a notice if it fails. `test_a_pause_waits_for_no_file_lease` shows it.
