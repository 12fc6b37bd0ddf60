# Neighbours that squeeze the cache time a right command out

**Found by** a tester of 0.9.

**How it showed.** On a host whose containers share 1,500 MiB, two idle leases held 715 MiB each. A scan of a file of 100 MB, which takes 0.2 s, was then `timed_out` at 6 s, three times of three.

**Cause.** The host counts a shortage only once the kernel's memory killer has run. Here it never does, and the file is dropped from the cache and read again.

**Open.** The tester suggests three counts together: the shared cgroup has met its limit, the container has not met its own, and its files have been faulted in again. That was not tried.

**Test.** None. The window lies between a quick scan and a kill, and we found no way to force it on a loaded machine.
