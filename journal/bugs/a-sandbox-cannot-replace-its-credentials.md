# A sandbox could not replace its own credentials

**Found by** a tester of 0.8.

**How it showed.** `sed -i ~/.netrc` and `rm -rf ~/.ssh` failed with `EBUSY`, but only if the machine's home had those.

**Cause.** Each was hidden by a mount, and a mount point cannot be renamed over or removed.

**Fix.** An empty file or an opaque directory is put into the home's layer before that is mounted. The mount is left out only once that layer is known to be in place, so a home that is shared or has no layer keeps it. Removing the credentials through the finished view would have been shorter, but one mistake about what is a layer would have deleted the machine's.

**Test.** `a_lease_can_replace_and_remove_its_credentials`.
