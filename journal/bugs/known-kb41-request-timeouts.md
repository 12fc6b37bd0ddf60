# A timeout of the kernel's would abort a mount that waits out an outage

**Found by** [a reading of the kernel](../fuse-assumptions.md).

**How it showed.** It has not been shown, since the settings hold for a whole machine. With `fs.fuse.default_request_timeout` or `fs.fuse.max_request_timeout` set, the kernel aborts a mount whose request waits for longer, and an `fsync` waits for as long as an outage lasts.

**Cause.** A file system can ask for a longer timeout, but not for none.

**Fix.** A host refuses to start if either is set, and names it. An upgrade in place goes on, since stopping would end the mounts at once.

**What is left.** A setting that is made while a host runs goes unnoticed until its next start.

**Test.** `test_a_host_refuses_a_kernel_that_would_abort_its_mounts` in `scenarios/nodes/test_node_settings.py`, which shows the host a `/proc/sys/fs` of its own.

**Cost.** A machine that needs such a timeout cannot run a host.
