"""A drain gives notice: commands may finish, replies say so, and the rest pause at the deadline."""

import os
import signal
from pathlib import Path

from harness import Cluster, Result, Scene, eventually, promise

AWAITS_GO = "echo begun > log; until [ -e go ]; do sleep 0.1; done; echo done"


def is_draining(cluster: Cluster, lease: str) -> bool:
    return cluster.call("show", lease).get("draining", False)


def test_replies_say_so_and_the_deadline_pauses_what_is_left(cluster: Cluster) -> None:
    mount = cluster.container()
    promise("draining" not in cluster.call("exec", mount.lease, "--", "true"))
    promise(cluster.call("cluster", "drain", "host-0", "--deadline=1h")["deadline_ms"] > 0)
    eventually(lambda: is_draining(cluster, mount.lease))
    script = "echo kept > log; sleep 999 >/dev/null 2>&1 & until pidof sleep; do :; done >/dev/null"
    for words in (
        ["exec", mount.lease, "--", "sh", "-c", script],
        ["sync", mount.lease],
        ["renew", mount.lease],
    ):
        promise(cluster.call(*words).get("draining"), words)

    cluster.call("cluster", "drain", "host-0", "--deadline=1s", "--wait")
    found = cluster.call("show", mount.lease)
    promise(found["ended"]["cause"] == "drained", found)
    promise(found["left_behind"]["processes"] == ["sleep"], found)
    promise(cluster.cli("cat", mount.session, "work/log") == "kept")


def test_an_undo_lifts_the_deadline_and_an_upgrade_keeps_it(cluster: Cluster) -> None:
    drain = ["cluster", "drain", "host-0"]
    cluster.call(*drain, "--deadline=1h")
    cluster.call("cluster", "restart", "host-0", "--keep-mounts")
    promise(cluster.call(*drain)["deadline_ms"] > 0)
    cluster.call(*drain, "--undo")
    promise(cluster.call(*drain)["deadline_ms"] is None)


def test_sigterm_gives_notice_and_the_host_stops_once_it_is_empty(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", "--host-arg=--drain-on-sigterm=1h")
    mount, host = cluster.container(), cluster.pid("host-0")
    running = cluster.start("exec", mount.lease, "--", "sh", "-c", AWAITS_GO)
    eventually((mount.path / "work/log").exists)
    for _ in range(2):
        os.kill(host, signal.SIGTERM)
        eventually(lambda: is_draining(cluster, mount.lease))
    cluster.exec(mount, "touch go").ok()
    promise((done := Result.of(running)).code == 0 and done.out == "done\n", done)
    cluster.call("pause", mount.lease)
    eventually(lambda: not Path(f"/proc/{host}/fd/0").exists())


def test_sigterms_notice_ends_with_a_save(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--drain-on-sigterm=1s")
    mount = cluster.resume()
    (mount.path / "file").write_text("kept")
    os.kill(cluster.pid("host-0"), signal.SIGTERM)
    eventually(lambda: cluster.call("show", mount.lease)["ended"])
    promise(cluster.cli("cat", mount.session, "file") == "kept")
