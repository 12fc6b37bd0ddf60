"""A reload moves no mount to another cluster, although that cluster's servers vouch for it."""

import shutil
import signal
from pathlib import Path

import pytest

from buckets import Bucket, Node
from harness import BINARY, TRIGGER, Scene, eventually, promise


@pytest.mark.parametrize("other", ["copy", "unrelated"])
def test_only_a_hosts_own_servers_vouch_for_its_reload(scene: Scene, other: str) -> None:
    bucket, config, log = Bucket(scene), Path("host.toml").absolute(), Path("extra.log")
    cluster = bucket.up("live")

    def configure(prefix: str, server: str) -> None:
        config.write_text(f'[host]\nstore = "{bucket.url(prefix)}"\nservers = ["{server}"]\n')

    configure("live", cluster.address("server-0"))
    words = ["host", "--name=extra", "--listen=127.0.0.1:0", "--mount-dir=extra"]
    words += [f"--credentials={cluster.directory}/nodes/host-0/credentials", f"--config={config}"]
    with log.open("w") as file:
        host = Node(scene.spawn(BINARY, *words, stderr=file, env=cluster.environment), "")
    eventually(lambda: "extra" in cluster.cli("cluster", "status"))
    mount = cluster.resume(host="extra")
    if other == "copy":
        bucket.copy("live", other)
    cluster.call("init", f"--store={bucket.url(other)}", *["--adopt"] * (other == "copy"))
    drill = Node.server(cluster, "drill", bucket.url(other))
    eventually(drill.is_ready)

    if TRIGGER:
        configure(other, drill.url)
    host.process.send_signal(signal.SIGUSR2)

    def is_refused() -> bool:
        return "could not hand over" in log.read_text()

    eventually(lambda: is_refused() or log.read_text().count("starting a host") == 2)
    promise(is_refused() == TRIGGER, log.read_text())
    (mount.path / "result").write_text("new")
    cluster.call("pause", mount.lease)
    promise(cluster.cli("cat", mount.session, "result") == "new")
    assert host.stop() == 0


def reload_with_moved_servers(scene: Scene, has_unsaved_write: bool) -> None:
    bucket, config, log = Bucket(scene), Path("host.toml").absolute(), Path("extra.log")
    cluster, keys = bucket.up("live"), Path(shutil.copy(bucket.store.keys_file, "keys")).absolute()
    config.write_text(f'[host]\nservers = ["{cluster.address("server-0")}"]\n')
    words = ["host", "--name=extra", "--listen=127.0.0.1:0", "--mount-dir=extra"]
    words += [f"--credentials={cluster.directory}/nodes/host-0/credentials", f"--config={config}"]
    words += [f"--store={bucket.url('live')}", f"--store-credentials={keys}"]
    with log.open("w") as file:
        host = scene.spawn(BINARY, *words, stderr=file, env=cluster.environment)
    eventually(lambda: "extra" in cluster.cli("cluster", "status"))
    mount = cluster.resume(host="extra")
    cluster.call("cluster", "kill", "server-0")
    if has_unsaved_write:
        (mount.path / "file").write_text("unsaved")
    moved = Node.server(cluster, "server-0", bucket.url("live"))
    eventually(moved.is_ready)
    keys.write_text(keys.read_text() + "\n" * TRIGGER)
    config.write_text(f'[host]\nservers = ["{moved.url}"]\n')
    host.send_signal(signal.SIGUSR2)

    def is_reloaded() -> bool:
        return log.read_text().count("starting a host") == 2

    eventually(lambda: is_reloaded() or "could not hand over" in log.read_text())
    promise(is_reloaded(), log.read_text())
    if has_unsaved_write:
        saved = cluster.cli(*cluster.through(moved.url), "cat", f"{mount.session}@saved", "file")
        promise(saved == "unsaved", saved)


def test_a_host_with_new_keys_can_be_told_of_servers_that_moved(scene: Scene) -> None:
    reload_with_moved_servers(scene, False)


def test_a_host_with_unsaved_writes_can_be_told_of_servers_that_moved(scene: Scene) -> None:
    reload_with_moved_servers(scene, TRIGGER)
