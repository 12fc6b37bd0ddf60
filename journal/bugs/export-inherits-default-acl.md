# An export gained its parent's default ACL

**Found by** the independent test of operators' tools.

**How it showed.** Every path of an export below a shared directory had that directory's ACL, also with `--privileged`.

**Cause.** The new directory inherited the ACL, and passed it on.

**Fix.** Both ACLs are removed from the destination before anything is made in it.

**Test.** `scenarios/transfers/test_exported_acls.py`.

**Cost.** None.
