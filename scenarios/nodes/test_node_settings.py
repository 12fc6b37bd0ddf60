"""A node's settings are wrong, or are changed under it, and its leases lose nothing."""

import subprocess
import time
from pathlib import Path

import pytest

from harness import (
    BINARY,
    TRIGGER,
    Cluster,
    Result,
    Scene,
    eventually,
    known_issue,
    promise,
    within,
)


def words_of(cluster: Cluster, node: str) -> list[str]:
    return Path(f"/proc/{cluster.pid(node)}/cmdline").read_text().split("\0")[1:-1]


def test_a_host_refuses_a_server_address_with_no_scheme(scene: Scene) -> None:
    cluster = scene.up()
    words = words_of(cluster, "host-0")
    words[words.index("--servers") + 1] += ",127.0.0.1:1" if TRIGGER else ""
    checked = Result.of(scene.spawn(BINARY, *words, "--check", stderr=subprocess.PIPE))
    promise(checked.code == 2 * TRIGGER, checked)


def test_a_stopping_host_saves_once_a_server_is_back(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--timeout=1")
    mount = cluster.resume()
    if TRIGGER:
        cluster.call("cluster", "freeze", "server-0")
    (mount.path / "file").write_text("new")
    pid = cluster.pid("host-0")
    # Some supervisors send it twice.
    for _ in range(2):
        subprocess.run(["kill", "-TERM", str(pid)], check=False)
    time.sleep(4)
    cluster.call("cluster", "thaw", "server-0")
    eventually(lambda: not cluster.nodes()["host-0"]["pid"])
    saved = cluster.run("cat", f"{mount.session}@saved", "file")
    promise(saved.out == "new", saved)


@known_issue(
    harm="other",
    text="A host that is stopped while no server answers for its `--timeout` releases no lease. Its"
    " sessions have lost nothing, but are `held` until they are resumed.",
)
def test_a_stopping_host_releases_once_a_server_is_back(scene: Scene) -> None:
    cluster = scene.up(*["--host-arg=--timeout=1"] * TRIGGER)
    mount = cluster.resume()
    cluster.call("cluster", "kill", "server-0")
    subprocess.run(["kill", "-TERM", str(cluster.pid("host-0"))], check=True)
    within(60 if TRIGGER else 4, lambda: not cluster.nodes()["host-0"]["pid"])
    cluster.call("cluster", "restart", "server-0")
    promise((paused := cluster.run("pause", mount.lease)).code == 0, paused)


@pytest.mark.parametrize("name", ["default_request_timeout", "max_request_timeout"])
def test_a_host_refuses_a_kernel_that_would_abort_its_mounts(scene: Scene, name: str) -> None:
    # Only the cluster's own commands see this setting, and the kernel's stays as it is.
    script = f"""mount -t tmpfs none /proc/sys/fs; mkdir /proc/sys/fs/fuse
        echo {60 * TRIGGER} > /proc/sys/fs/fuse/{name}; exec "$@" """
    inside = ["unshare", "--mount", "--propagation=private", "sh", "-ec", script, "sh"]
    started = scene.cluster(inside=inside).run("cluster", "up", "--servers=1", "--hosts=1")
    promise((started.code, name in started.err) == (2 * TRIGGER, TRIGGER), started)
