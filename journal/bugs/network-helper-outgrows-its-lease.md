# A network's helper takes memory and ports outside its lease's limits

**Found by** the independent test of containers.

**How it showed.** 1,500 connections of a container of 128 MiB made its `slirp4netns` use 291 MiB. One lease's closed UDP sockets used up the host's ports, and its neighbour got no answers.

**Cause.** The helper is in the host's cgroup, with the host's limit on descriptors.

**Still open.** No fix was built. A limit on its descriptors would bound both. But the helper keeps a socket long after the container has closed it, so a limit that fits a small container would fail honest programs with no word of why.

**Test.** Each of the first two in `scenarios/confinement/test_helper_bounds.py` is an expected failure.
