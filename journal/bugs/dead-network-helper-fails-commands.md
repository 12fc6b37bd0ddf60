# A container whose `slirp4netns` had died had no network

**Found by** an independent test of containers.

**How it showed.** Its commands failed as if by their own doing, for the rest of the lease.

**Cause.** Nothing watched the helper.

**Fix.** The container is killed with it, since its connections are gone, and [a command is told](killed-container-is-silently-replaced.md).

**Test.** `test_a_dead_network_helper_is_not_the_commands_doing` in `scenarios/confinement/test_container_helpers.py`.

**Cost.** None.

**Options that lost, and what is left.** A sandbox's helper is still not watched.
