# A mount hung after its host was killed with its helpers

**Found by** our own review of [file data](../one-path-for-file-data.md).

**How it showed.** A host and all its children were killed while a read kept a page of a stale file locked. Calls in that mount hung until another host started there.

**Cause.** The notice that drops a file's pages is a `write` to the device, and waits for those pages deaf to signals. Its sender thus kept the device open, so the kernel did not abort the mount, and the watchdog that fails requests in that case was dead too.

**Fix.** The kernel also drops a file's pages in an `open` whose answer lacks `FOPEN_KEEP_CACHE`. The host now makes that `open` from a thread that has no descriptor of the device, so its death closes the last one.

**What is left.** The notice remains for a mount that was made before an upgrade, for a file that an ordinary user's host may not read, and for the end of a lease, when opening every known file would take seconds. There the files that can be dirty go first by `open`, and reads fail at once, so a notice has nothing to wait long for.

**Test.** `test_a_mount_fails_once_its_host_and_helpers_are_killed` in `scenarios/mounts/test_killed_writes.py`. The test in `cli/saving` that kills only the host now waits for that thread, where it waited for a child process. `test_an_earlier_releases_mount_fails_once_its_host_is_killed` is the expected failure for the notice, and the test before it kills only the host during one.

**Cost.** None was measured. An eviction no longer starts two processes.

**Since 0.6** nodes [refuse earlier releases](../one-release-at-a-time.md), so no mount is from before an upgrade, and its two tests are gone. The instant of a lease's end is still open. Clearing the mounts in the unit's `ExecStopPost` was considered and not built: as we understand systemd, it first waits for the killed helper, which is the very process that is stuck.

**That instant can now be forced.** `strace` holds the watchdog before it starts the sender, the host is stopped, and a read locks a page. The sender then waits for that page, and all are killed. On our Linux 7.3 nothing hung, in five runs: the sender's stack shows `invalidate_inode_pages2_range_killable`, so it dies and the mount is aborted. A run on Linux 6.1 under emulation did not finish in 280 s, on a busy machine, and printed nothing.

**It does hang on Linux 6.1.** The same steps in a QEMU guest left the read waiting in every run, so `scenarios/mounts/test_kills_in_a_pause.py` now has two tests. The one in the guest is a strict expected failure, and the one on a kernel whose wait can be killed is a plain test. In both, `strace` holds the watchdog at its own `close_range` until the test lets go, and the test then waits until the sender is seen to wait. A hold of 4 s at `clone`, which the host makes too, was over too soon in a starved guest.

**What was tried.** We had the end of a lease open every file that the kernel knows, and send no notice. With 20,000 known files a pause took 0.59 to 0.84 s, against 0.07, in three runs each of a development build. And a program that held a symlink could still read it after the pause, since only the notice drops a symlink's page. That is stale state for a rare hang, so it was taken out. A lost lease's mount answers no `open` at all.

So the notice must stay. While it waits, an older kernel aborts the mount only if some process asks, and in this fault none is left.
