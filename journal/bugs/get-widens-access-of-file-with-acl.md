# `get` dropped its destination's ACL

**Found by** the independent test of clients.

**How it showed.** A file of mode 600 with one more user became the whole group's to write.

**Cause.** The fix that renames a new file into place copied only the mode, whose bits for the group were the ACL's mask.

**Fix.** It copies the ACL too, or removes one that was inherited.

**Test.** `test_get_keeps_its_destinations_acl` in `scenarios/transfers/test_transferred_rights.py`.

**Cost.** None.
