# Siblings share the locks and FIFOs in the machine's files (a limit)

**Found by** the developers.

**How it shows.** One sandbox's `flock` of a read-only file blocks another's, and a FIFO carries messages between them.

**Cause.** A read-only bind has the machine's own inodes, and locks and pipes belong to an inode.

**What was tried.** The read-only root was built from layers, as `--private /` is, and each then made read-only. An overlay has inodes of its own, so both cases of the test passed.

**What broke.** A socket of the machine's refused connections, which the manual has always said that it takes. And a sandbox went on showing a file that the machine had replaced, and missing one that it had since made, because an overlay keeps what it has looked up. That is a wrong answer in plain use, and worse than the bug. Neither can be turned off for an overlay.

**Why it is a limit.** Two plain mount namespaces with a read-only bind of one directory share both in the same way, with no forklog. Docker's read-only volumes are such binds. `--private` separates a path.

**Test.** `test_siblings_share_locks_and_fifos_as_any_read_only_binds_do` in `scenarios/commands/test_command_surroundings.py` runs all three.
