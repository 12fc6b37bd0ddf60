# gVisor confirmed writes and FIFOs that no save had

**Found by** a tester of 0.8.

**How it showed.** Under `runsc`, a write by `io_submit` with `RWF_DSYNC` succeeded, and was gone once the host had been killed. A FIFO that a command had made was missing from its forks and builds.

**Cause.** gVisor drops the flags of an asynchronous write, and its file server makes no FIFO, so it keeps one in its own memory.

**Fix.** Under gVisor the container's init installs a filter: `io_setup` gives `ENOSYS`, and `mknod` of a FIFO gives `EPERM`. The bundle's profile could not do that, since `runsc` ignores it by default.

**Not mended.** A filter cannot read a path, so a FIFO in `/dev/shm` is refused too, and `bind` cannot be refused only for sockets that have files. The manual now says that those are not saved.

**Tests.** `test_a_write_is_saved_before_the_outcome_that_follows_its_sync`, which now demands a refusal of each call that it used to skip, and `test_a_fifo_is_saved_or_refused`.

**Cost.** Programs that need `mkfifo` or Linux's asynchronous I/O fail under gVisor.
