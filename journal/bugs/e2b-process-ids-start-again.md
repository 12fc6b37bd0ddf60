# An old E2B handle named a later process

**Found by** a tester of 0.8.

**How it showed.** After a pause or a move, new commands got the ids of earlier ones, so an old handle's `kill` could end another process.

**Cause.** The SDK names a process only by its id, and each lease has a new PID namespace.

**Fix.** A release carries the id of the lease's latest background command, and the session keeps it. The next lease's shim writes it to `ns_last_pid` in the new container, so ids go on as on one machine.

**On the way.** The front cannot disguise ids, since users give them to the shell. A fixed range for each epoch would overlap once a lease had used its own up. Neither was built.

**Test.** `test_an_old_handle_names_no_later_process`.

**Cost.** One fork at a later lease's first command, and a row of about 15 bytes. gVisor has no such setting. A host that is upgraded in place forgets the id until the lease's next background command.
