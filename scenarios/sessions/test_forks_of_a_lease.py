"""A fork that names a lease has all of its writes, or is refused."""

import pytest

import forklog
from harness import Scene, promise


def test_a_fork_of_a_lease_has_its_unsaved_writes_or_is_fenced(scene: Scene) -> None:
    cluster = scene.up(hosts=2)
    mount = cluster.resume(host="host-0")
    with cluster.client() as client:
        (mount.path / "file").write_text("first")
        (child,) = cluster.call("fork", mount.lease)["children"]
        promise(cluster.run("cat", child, "file").out == "first")
        (mount.path / "file").write_text("second")
        with client.spawn(mount.lease, 1, wait=True) as (fork,):
            promise(cluster.run("cat", fork.session, "file").out == "second")

        (mount.path / "file").write_text("third")
        cluster.call("cluster", "kill", "host-0")
        cluster.call("resume", mount.session, "--takeover", "--host=host-1")
        cluster.call("fork", mount.session)
        refused = cluster.run("--json", "fork", mount.lease)
        promise(refused.kind == "fenced", refused)
        with pytest.raises(forklog.Fenced):
            client.commit(mount.lease, name="kept")


def test_a_fork_that_is_the_first_to_meet_a_dead_host_is_fenced(scene: Scene) -> None:
    cluster = scene.up()
    mount = cluster.resume()
    cluster.call("cluster", "kill", "host-0")
    refused = cluster.run("--json", "fork", mount.lease)
    promise(refused.kind == "fenced", refused)
    promise(cluster.run("--json", "fork", mount.session).kind == "held")
