"""Every command has a cgroup of its own, by which a kill finds all of its processes."""

from harness import TRIGGER, Cluster, promise


def test_a_command_beside_many_daemons_has_a_cgroup_of_its_own(cluster: Cluster) -> None:
    mount, count = cluster.container(), 260 if TRIGGER else 3
    script = "sleep 9999 > /dev/null 2>&1 & cat /proc/self/cgroup"
    groups = {cluster.exec(mount, script).ok().out for _ in range(count)}
    promise(len(groups) == count, len(groups))
