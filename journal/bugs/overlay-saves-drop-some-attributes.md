# An overlay's saves dropped some attributes

**Found by** a tester of 0.8.

**How it showed.** No fork had `gnu.note`, and a fork on FUSE gave another value for `user.forklog.lease`.

**Cause.** Ext4 has the namespace `gnu.`, which workspaces lacked, and a mount answered two names in `user.` by itself. An overlay cannot refuse either.

**Fix.** Workspaces have `gnu.`. The private `user.forklog.at` has moved to `system.`. In a sealed session a stored `user.forklog.lease` wins. In any other the name still gives the lease, since commands find a path's lease by it, and a program must not be able to point them at another.

**Test.** `test_a_fork_has_attributes_of_every_name` in `scenarios/overlay/test_attributes.py`.

**Cost.** None.
