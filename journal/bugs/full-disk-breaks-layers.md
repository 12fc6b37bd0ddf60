# A host's full disk broke a sandbox's layers, and commands were blamed

**Found by** a later independent test of clients.

**How it showed.** With the disk of `--cache-dir` full, a write to the home succeeded. A later read of it failed with `EIO`, and an `fsync` with `ENOSPC`, and both were the command's own exit.

**Cause.** The layers' file system lies in a sparse file. Its write-back failed, and no outcome looked at that.

**Fix.** The watch on a sandbox also reads ext4's counts of warnings and errors for that device. If one is not 0, the sandbox is ended and its commands are `interrupted`. A failed write of data is only a warning there.

**Options that lost.** To reserve the room would take the whole quota for each sandbox.

**What is left.** ext4 counts nothing for a failed `O_DIRECT` write, which is still the command's own `ENOSPC`. No other fix was tried for that. A sandbox that an earlier release made is not watched for this.

**Test.** `scenarios/test_full_layer_disks.py`, whose case `direct` is expected to fail.

**Cost.** Three reads of `/sys` at each look.
