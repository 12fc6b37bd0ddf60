# A host offered overlays that it could not make

**Found by** a tester of 0.8.

**How it showed.** A host without `mkfs.ext4`, or one that may not use BPF, was given such sessions. A `--takeover` had ended the old lease before the mount failed.

**Cause.** The offer depended only on the runtime's name.

**Fix.** As it starts, a host formats a small image, loads both of its BPF programs, opens a perf event and looks for cgroups of version 2. If any of that fails it logs the cause and offers no overlays. It makes no whole disk: that would attach a tracer, which slows every system call on a machine that may never have an overlay, and a disk that is full for a moment would withdraw the offer until the next start.

**Test.** `test_a_host_that_can_make_no_disk_is_given_no_overlay` in `scenarios/overlay/test_disks.py`.

**Cost.** One run of `mkfs.ext4` at each start of a host with runc or crun.
