# A reload of an ordinary user's host ended its private mounts

**Found by** a later independent test of operators' tools.

**How it showed.** A host that was not root had a mount whose top directory it could not read. After SIGUSR2 the new program logged "Permission denied", and the lease ended.

**Cause.** A mount's root is opened before it shows a workspace, so no mode matters. A successor opens it again, against the real mode.

**Fix.** The kernel asks for a directory's attributes again before it refuses anyone. Until a successor has opened what it needs, its own threads are told that the top directory is theirs, in an answer that expires at once. Every other caller gets the real attributes.

**What failed.** At first the running program refused the upgrade if it could not read a root. That did nothing for an upgrade from 9e01e68, which does not ask, or for a mode that changed after the question.

**A bug of that fix.** A program whose own check raced those two opens was judged by the host's answer. An independent review showed it in most reloads: programs that polled `access` on a top directory of mode 000, 300 or 600 were told 4 to 8 times in 8 reloads that they might read or enter it. So a host now hands over an `O_PATH` descriptor of its directory of aliases, which anyone may open and which serves for all of its own calls. The successor never asks for the top directory.

**What is left.** 9e01e68 hands over no such descriptor, and the kernel has no way into a mount but through its top. So that one upgrade still uses the false answer, which is milder than a lost lease. `test_an_upgrade_from_an_earlier_release_lets_nobody_in` is its expected failure.

**Test.** `test_a_reload_of_a_users_host_keeps_a_private_mount` and `test_a_reload_of_a_users_host_lets_nobody_into_a_private_mount` in `scenarios/nodes/test_reloads.py`. A host of 9e01e68 with two such mounts was also upgraded, once by script: both leases ended without this fix, and with it both saved and showed their real modes.

**Cost.** One more descriptor for each mount during an upgrade.

**Since 0.6** nodes [refuse earlier releases](../one-release-at-a-time.md), so what concerns their hosts and shims is gone, with its code and its test.
