# Three small differences from ext4 (two are open)

**Found by** the independent test of mounts.

**How it showed.** An ordinary user could list the names of `trusted.` attributes. `chown(-1, -1)` kept set-id bits. A write by someone outside a file's group kept a set-group-id bit that the group cannot execute.

**Cause.** The kernel leaves all three to the file system.

**Fix.** Only root is shown `trusted.` names.

**What is left.** `chown(-1, -1)` arrives as a `SETATTR` with no field. So does root's write to a file with capabilities, which must keep the bits, and the kernel does not check that the caller owns the file. The third needs the caller's groups, which a request does not carry.

**Test.** `scenarios/test_set_id_bits.py` has all three, the last two as expected failures.
