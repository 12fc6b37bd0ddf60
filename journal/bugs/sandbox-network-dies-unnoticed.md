# A sandbox's dead or exhausted network was its commands' own failure

**Found by** the developers, and the limit on descriptors by the independent test of users' work.

**How it showed.** After its `slirp4netns` was killed, `wget` in a sandbox failed with its own exit code. With a caller's soft limit of 1,024 descriptors, the network stopped after about as many connections or look-ups.

**Cause.** Nothing watched the helper, and it inherited the soft limit.

**Fix.** The sandbox's init watches the pipe that it holds to the helper, and exits when that closes. So a command is `interrupted`, and the next gets a new sandbox. The helper starts with its hard limit.

**Test.** `test_a_sandboxs_dead_helper_is_not_the_commands_doing` in `scenarios/confinement/test_container_helpers.py`.

**Cost.** A helper that is installed but cannot start now ends the sandbox at its first packet.
