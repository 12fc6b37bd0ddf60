# A store to a mapping during a pause was lost, and no call failed

**Found by** the history checker, which then stopped counting such stores. The independent test of mounts showed it again.

**How it showed.** A program opened, mapped, stored to, unmapped and closed a file in a loop while its lease was paused. Rounds
that had finished with no error were not in the session.

**Cause.** FUSE asks the daemon nothing before a store to a cached page. We had taken that to mean that a store cannot be refused.

**Fix.** It can be, if the page is not there. Before the last save the mount starts to refuse reads and cached writes, which are the
only ways for a page to come, and has the kernel drop the pages of every inode that it knows. That writes back the dirty ones. A
later touch faults, its read fails, and the program gets `SIGBUS`. One child process sends all the notices, as it does for stale pages.

**What failed.** We expected a refused write to leave no usable page. On Linux 7.3 a refused write of a whole page leaves it
cached until its eviction a moment later, and our first test stored to it. Dropping the page before the answer could deadlock on a
partial page that the same write has locked. That program has just had `EROFS`, so it was told, and the older rule that no later
save succeeds stays for this case. A host with no descriptor left must still pause, and so sends the notices from a table of its own.

**Cost.** Reads fail from the start of a pause, and not only from its end. A program that runs from the mount outside a sandbox is
killed by `SIGBUS` at that moment. Each pause starts two short processes, and waits while the kernel frees the mount's pages, which
used to happen after the answer.

**Tests.** `mapped_pages::a_store_is_in_the_last_save_or_fails` in `mount/kernel`. The test that it replaces made a store after the last
save, which is now impossible there, and lives on in `workspace/behaviour` under its old name.
