# One file with many attributes stopped every later overlay

**Found by** a tester of 0.8.

**How it showed.** After a program had set 148 attributes on a file, no resume or fork could run a command, and the error named no cause.

**Cause.** A few files with attributes are copied up and given them as a lease starts. The copy also holds overlayfs's origin, so they no longer fitted.

**Fix.** If an inode's attributes take over half of ext4's block, the lower serves them instead. The host tells a shim why its overlay has failed, and a root whose attributes cannot fit is refused as `invalid`.

**Test.** `test_as_many_attributes_as_fit_stop_no_later_lease` in `scenarios/overlay/test_attributes.py`.

**Cost.** Searches are slower in such a session.
