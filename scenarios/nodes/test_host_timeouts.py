"""A lease whose caller allows its host a longer silence."""

from pathlib import Path

from harness import Cluster, eventually, promise


def test_a_longer_host_timeout_keeps_a_lease_through_a_stall(cluster: Cluster) -> None:
    plain, resumed = cluster.resume(), cluster.resume(None, "--host-timeout=1h")
    fork = ["fork", resumed.session, "--resume", "--host-timeout=1h"]
    mounts = {resumed.lease: resumed.path}
    mounts |= {it["lease"]: Path(it["path"]) for it in cluster.call(*fork)["children"]}
    with cluster.client() as client:
        workspace = client.resume(cluster.create(), host="any", host_timeout=3600)
        [child] = client.spawn(workspace.session, 1, host_timeout=3600)
        mounts |= {it.lease: Path(it.path) for it in (workspace, child)}
    for path in mounts.values():
        (path / "file").write_text("kept")

    with cluster.frozen("host-0"):
        eventually(lambda: cluster.run("--json", "sync", plain.lease).kind == "fenced")
        for lease in mounts:
            promise(cluster.run("--json", "sync", lease, "--timeout=3").kind == "unavailable")
    for lease, path in mounts.items():
        cluster.call("sync", lease)
        promise((path / "file").read_text() == "kept")


def test_a_host_timeout_is_refused_if_it_is_too_short_or_has_no_lease(cluster: Cluster) -> None:
    session = cluster.create()
    promise(cluster.run("--json", "resume", session, "--host-timeout=7s").kind == "invalid")
    promise(cluster.run("--json", "fork", session, "--host-timeout=1m").kind == "invalid")
