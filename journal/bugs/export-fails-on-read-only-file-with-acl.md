# An ordinary user's export failed at a read-only file with an ACL

**Found by** the independent test of operators' tools.

**How it showed.** The export stopped with `EACCES` at a read-only file that had both an ACL and a `user.` attribute.

**Cause.** Attributes were set in the order of their names. The ACL took away the right to write, which the next one needs.

**Fix.** ACLs are set last.

**Test.** `scenarios/transfers/test_exported_acls.py`.

**Cost.** None.
