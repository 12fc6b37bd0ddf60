# The first `chmod` of a mount's top directory was refused

**Found by** an independent review of the fixes to mounts.

**How it showed.** The owner of a new mount, who was not root, called `chmod` on its top directory and got `EPERM`. After any `stat` it succeeded.

**Cause.** A mount is made blank, with a top directory that is root's. Those attributes have expired, but the kernel does not ask again before it checks who may change them.

**Fix.** Before a mount gets its path, the host calls `fchown` on the top directory with no ids, and answers that with the real attributes. The kernel holds the directory's lock meanwhile, and `chmod`, `chown`, `utimes` and `setxattr` all take it before they look at the owner. So a resume waits only until the request has arrived.

**Not chosen.** A `stat` takes no lock, so a resume would have to wait for its answer, and with it for the store.

**Test.** `test_an_owners_first_call_can_change_the_top_directory` in `scenarios/mounts/test_top_directories.py`.

**Cost.** One thread start and one request for each mount, which was not timed, and a read of the tree's root that the first program would have made. If the store fails just then, a change to the top directory waits for the lock and cannot be killed.
