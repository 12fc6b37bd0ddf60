# Under crun, a device file outside `/dev` could be opened

**Found by** the independent test of clients.

**How it showed.** `mknod /zero c 1 5; head -c 10 /zero` read 10 bytes.

**Cause.** The shim sets `nodev` on the root, and the flag is gone once crun has set the root up.

**Fix.** The shim sets it again in the container's own namespace, before the first command.

**Test.** `test_crun_opens_no_device_outside_dev` in `scenarios/commands/test_container_files.py`.

**Cost.** One thread and one remount for each container.
