# An upgrade dropped the stores of a program that was killed

**Found by** the independent test of mounts.

**How it showed.** A program with dirty mapped pages was killed during an upgrade. `sync` then succeeded, the mount showed the
stores, and no fork ever had them.

**Cause.** The new program treats every request that it is handed as signalled, since the kernel tells of a signal only once. A
write-back carries the id of the thread that began it. If it had to wait, that thread was found dying, and the write-back was
answered with `EINTR`. The kernel does not send such a page again, and the code that fails a workspace for a refused page was
dropped with the request.

**Fix.** Only the end of the mount gives up a write-back. The rule is in `Waiter::abandoned` and not in the hand-over, so it also
covers a thread that the host cannot see. The workspace now fails on any error of a write-back, where it had a list of three.

**Cost.** None. A killed program does not wait for the answer.

**Test.** `no_signal_ends_a_write_back` in `mount/src/connection/waiting.rs`.
