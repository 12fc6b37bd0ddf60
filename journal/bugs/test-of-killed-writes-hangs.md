# The tests of killed writes hung now and then

**Found by** our own runs of `mount/kernel` on a loaded machine, and by CI.

**How it showed.** A test waited for ever in a page fault. One whose mount had a doorbell also held up every `sync` on the machine.

**Cause.** It was the tests' helper. That stops the mount, lets a program write, and loads the page until it shows the bytes. If the kernel had dropped the page, the load waited for the stopped mount. And if anything had refreshed the file's attributes, the write first asked that mount for the file's capabilities, and never reached the page.

**Fix.** The helper loads only a page that is there. If that lacks the bytes, it lets the write finish, has it undone, and tries again. Only a write that has reached the page is killed.

**What failed.** At first each try killed its write. That made files stale, so the next try lost its page, or could not stop the mount because an eviction waited for a lock.

**Test.** 79 runs of those tests passed at a load of over 100, where one of about 20 had hung with the first version.

**Cost.** None.
