# The cache of steps ignored the default network

**Found by** the independent test of builds.

**How it showed.** A step that had run with no network stayed cached after the operator turned one on.

**Cause.** The key had the network as the caller gave it, which was none for any default.

**Fix.** A build fills in the default when a step first needs it, and both the key and the session get that. A server that has yet to hear of a host mounts a session to learn it. An `ADD` with no URL no longer has a network in its key.

**Test.** `test_the_cache_tells_one_default_network_from_another` in `scenarios/builds/test_troubles.py`.

**Cost.** With no host up, and no `--network` or `--default-network`, even a cached `RUN` waits for one.
