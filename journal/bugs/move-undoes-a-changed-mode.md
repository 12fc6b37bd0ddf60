# A move undid a changed mode outside the workspace

**Found by** the independent test of [moves](../carrying-on.md).

**How it showed.** After `chmod 700 /dev/shm`, `chmod 600 /etc/hosts` or a replaced link in `/dev`, a drain moved the workspace, and the change was gone.

**Cause.** The survey compared only names in `/dev`, and only bytes in `/etc`.

**Fix.** A file is compared by its inode and its ctime, which every change moves. Its mode and owners are compared too, since a kernel before 6.13 gives one time to all that happens in a tick.

The ctime alone, against the container's start, would be simpler, but is wrong twice. A directory's moves for a temporary file that is gone again, so any use of Python's `multiprocessing` would hold a trial on its host. And a fork is given its parent's `/etc/hosts`, with the same bytes. So those are compared by all else that moves a ctime: mode, owners and extended attributes. Their times are not kept, as a new container has new ones anyway.

**Test.** `test_a_move_undoes_no_change_outside_the_workspace`, under runc and gVisor. It also checks that a workspace which left nothing does move.
