"""No command can stop its container's init, even while the shim traces that."""

from harness import TRIGGER, Cluster, promise


def test_stops_beside_sigterms_leave_the_init_running(cluster: Cluster) -> None:
    """Each SIGTERM has the init traced, and the stops come throughout, so one falls inside."""
    mount = cluster.container()
    signals = f"while :; do {'kill 1' if TRIGGER else ':'}; kill -STOP 1; done"
    cluster.exec(mount, f"({signals}) & sleep 2; kill -9 $!; wait", "--time-limit=30")
    later = cluster.exec(mount, "exit 7", "--time-limit=30")
    promise(later.code == 7, later)
