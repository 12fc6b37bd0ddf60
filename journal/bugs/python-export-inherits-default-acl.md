# Python's `export` gained its parent's default ACL

**Found by** the independent test of the clients as users have them.

**How it showed.** A file of mode 640 could be read by a user whom only the parent's default ACL named.

**Cause.** [The fix for the command line](export-inherits-default-acl.md) missed Python.

**Fix.** The destination's ACLs are removed before anything is made in it. A file's own ACL is set after its other xattrs.

**Test.** `test_an_export_inherits_no_acl` in `scenarios/clients/test_python_transfers.py`.

**Cost.** None.
