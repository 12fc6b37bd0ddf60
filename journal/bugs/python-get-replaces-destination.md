# Python's `get` made a private file readable

**Found by** a later independent test of clients.

**How it showed.** A destination of mode 600 became 644, and a symlink was replaced.

**Cause.** It renamed a new file over the name.

**Fix.** As the command line does, it follows a link, gives the new file the old one's mode, ACL and owner before any byte, and writes a pipe or a device in place.

**Cost.** None.

**Test.** `test_get_keeps_its_destinations_mode_and_links` in `scenarios/clients/test_python_transfers.py`.
