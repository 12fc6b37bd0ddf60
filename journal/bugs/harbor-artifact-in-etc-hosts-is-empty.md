# A Harbor artifact `/etc/hosts` arrived empty

**Found by** the independent test of the clients as users have them.

**How it showed.** The artifact had the status `ok` and no bytes.

**Cause.** Downloads read a saved position, which has only the mount points of `/etc/hosts`, `/etc/hostname` and `/etc/resolv.conf`.

**Fix.** Those three are read with `cat` in the container, alone or within a directory.

**Test.** `test_a_file_goes_into_a_directory_and_the_containers_own_come_out` in `scenarios/adapters/test_harbor_transfers.py`.

**Cost.** None.
