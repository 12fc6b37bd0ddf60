# Three small differences from ext4

**Found by** the independent test of mounts.

**How it showed.** An ordinary user could list the names of `trusted.` attributes. `chown(-1, -1)` kept set-id bits. A write by someone outside a file's group kept a set-group-id bit that the group cannot execute.

**Cause.** The kernel leaves all three to the file system.

**Fix.** Only root is shown `trusted.` names. The other two both arrive as a `SETATTR` with no field. From the owner or root that now drops the bits, unless it is root's and follows the removal of the file's capabilities, as its write does. A set-group-id bit that the group cannot execute also goes if `/proc` shows that the caller is outside the group.

**What failed.** We first gave both up, since a request carries neither its cause nor its caller's groups. The first version of the fix then took anyone's removal of capabilities for root's write, which the comparison with the local disk caught.

**What is left.** A stranger's `chown(-1, -1)` succeeds, where ext4 refuses it, and drops only a set-group-id bit that a write of theirs would. Root's keeps the bits of a file that has capabilities. A caller that the host cannot see is taken to be in the group. An outsider's `fallocate` was not compared.

**Why the requests cannot settle it.** Take a set-user-id file that anyone may write. A stranger's `chown(-1, -1)` and the start of that stranger's `write` both arrive as a `SETATTR` with no field, from the same thread, with nothing before it. ext4 refuses the first and allows the second, and the answer is due before any `WRITE` comes. One answer must be wrong, and we spare the write. Root's two calls on a file with capabilities are alike in the same way. Only `/proc` could tell more, and only of a caller that the host may trace. `test_a_strangers_empty_chown_is_refused` is the expected failure.

**Test.** `scenarios/mounts/test_set_id_bits.py` has all three, and compares `chown`, `truncate` and `write` by five kinds of caller with the local disk.

**Cost.** One more look at the inode, in memory, for a `chown` or an ordinary user's truncation. It was not timed.
