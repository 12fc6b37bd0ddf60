# The first `chmod` of a mount's top directory is refused (open)

**Found by** an independent review of the fixes to mounts.

**How it showed.** The owner of a new mount, who was not root, called `chmod` on its top directory and got `EPERM`. After any `stat` it succeeded.

**Cause.** A mount is made blank, with a top directory that is root's. Those attributes have expired, but the kernel does not ask again before it checks who may change them.

**Fix.** None was tried. A lead is for the host to `stat` the directory once it shows the workspace. A resume would then wait for the tree's root.

**Test.** `test_an_owners_first_call_can_change_the_top_directory` in `scenarios/test_top_directories.py` is the expected failure.
