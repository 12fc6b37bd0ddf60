"""An operator hears what a drain has cost."""

from harness import TRIGGER, Cluster, promise


def test_a_waiting_drain_names_the_lease_whose_command_it_has_cut(cluster: Cluster) -> None:
    mount = cluster.container()
    if TRIGGER:
        running = cluster.start("exec", mount.lease, "--", "sh", "-c", "echo; sleep 999")
        assert running.stdout and running.stdout.readline()
    done = cluster.run("cluster", "drain", "host-0", "--deadline=1s", "--wait")
    promise((done.code != 0 or mount.lease in done.out + done.err) == TRIGGER, done)
