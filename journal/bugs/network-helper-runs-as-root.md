# The network's helper ran as root, with no limit on its CPU time

**Found by** a review of [its crash](refused-connection-crashes-network.md).

**How it showed.** The helper of a container, and of root's sandbox, had user 0 and root's capabilities, and was in its host's cgroup.

**Cause.** `slirp4netns` enters the network's namespace and opens the interface itself, which takes privilege, and never gives that up.

**Fix for privilege.** forklog makes the interface, and starts the helper as user 65533 with that as descriptor 0. Release 1.2 has no option to take one. So a seccomp filter answers its `setns`, its `open` for writing and its `TUNSETIFF` with 0, which is both success and that descriptor. The packet filter is now in place before the helper starts, and a sandbox's link no longer drops as its helper takes over.

**Options that lost,** by reading the helper's source and the kernel's rules.

- `--enable-sandbox` drops capabilities but stays user 0, with the machine's `/etc` and `/run`, and copies the whole mount table.
- If the helper's user owned the namespace, so would any process of the container that took that id, and it could then change the routes.

**Fix for CPU time.** The helper gets a cgroup beside its container's, with the same quota and weight. In the container's own it would wait behind a thousand busy processes, and in version 2 it would share their memory and could be killed for it, which voids a score.

**What is left.** Its time comes on top of the container's, as its memory does. It has one thread, so that is one core at most. A sandbox has no limits to copy.

**Tests.** The last two in `scenarios/confinement/test_helper_bounds.py`.

**Cost.** The program and `/etc/resolv.conf` must be open to all users, and `ping` needs 65533 in `net.ipv4.ping_group_range`. Only release 1.2.0 was run. The source of 1.3 makes the same calls.
