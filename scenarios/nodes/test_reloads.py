"""A host that is reloaded goes on saving, as the new program or as the old."""

import shutil
import signal
import subprocess
from pathlib import Path
from typing import Any

import pytest

from buckets import Bucket, Node
from harness import BINARY, TRIGGER, Cluster, Scene, eventually, promise, sh, within

NOBODY: dict[str, Any] = {"user": 65534, "group": 65534, "extra_groups": []}
AS_NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


def reload(host: Node) -> None:
    host.process.send_signal(signal.SIGUSR2)


def outcome(name: str) -> str:
    def read() -> str:
        log = Path(f"{name}.log").read_text()
        if log.count("starting a host") == 2:
            return "reloaded"
        return "refused" if "could not hand over" in log else ""

    within(60, read)
    return read()


def test_a_reload_keeps_the_servers_that_the_host_has_learned(scene: Scene) -> None:
    bucket, program = Bucket(scene), Path("forklog").absolute()
    cluster = bucket.up("c", servers=2)
    shutil.copy(BINARY, program)
    host = Node.host(cluster, "extra", f"--store={bucket.url('c')}", program=program)
    eventually(host.is_ready)
    mount = cluster.resume(host="extra")
    if TRIGGER:
        cluster.call("cluster", "kill", "server-0")
    (mount.path / "before").write_text("saved")
    cluster.call("sync", mount.lease)
    reload(host)
    promise(outcome("extra") == "reloaded")
    (mount.path / "after").write_text("saved")
    promise(cluster.run("pause", mount.lease).code == 0)
    assert host.stop() == 0


def test_a_reload_follows_a_symlink_that_was_moved(scene: Scene) -> None:
    bucket, link = Bucket(scene), Path("forklog").absolute()
    cluster, newer = bucket.up("c"), Path(shutil.copy(BINARY, "newer")).absolute()
    link.symlink_to(BINARY)
    host = Node.host(cluster, "extra", f"--store={bucket.url('c')}", program=link)
    eventually(host.is_ready)
    link.unlink()
    link.symlink_to(newer)
    reload(host)
    assert outcome("extra") == "reloaded"
    running = Path(f"/proc/{host.process.pid}/exe").readlink()
    host.stop()
    promise(running == newer, running)


@pytest.mark.parametrize("edited", ["configuration", "keys", "credentials"])
def test_a_reload_starts_nothing_that_it_has_not_tried(scene: Scene, edited: str) -> None:
    bucket, program = Bucket(scene), Path("forklog").absolute()
    cluster, config = bucket.up("c"), Path("host.toml").absolute()
    keys = Path("keys").absolute()
    lines = [f"{name.lower()} = {value}" for name, value in bucket.store.keys.items()]
    keys.write_text("\n".join(["[default]", *lines]))
    config.write_text(f'[host]\nstore = "{bucket.url("c")}"\nstore-credentials = "{keys}"\n')
    shutil.copy(BINARY, program)
    host = Node.host(cluster, "extra", f"--config={config}", program=program)
    eventually(host.is_ready)
    mount = cluster.resume(host="extra")
    program.unlink()
    # This puts the operator's edit between the trial and the start.
    edits = {
        "configuration": f"echo 'capacty = 1' >> {config}",
        "keys": f"echo > {keys}",
        "credentials": f"rm {cluster.directory}/nodes/host-0/credentials/token",
    }
    edit = edits[edited] if TRIGGER else ":"
    script = f'case "$*" in *--check) {BINARY} "$@" && {edit};; *) exec {BINARY} "$@";; esac'
    program.write_text(f"#!/bin/sh\n{script}\n")
    program.chmod(0o755)
    reload(host)
    promise(outcome("extra") == ("refused" if TRIGGER else "reloaded"))
    cluster.call("pause", mount.lease)
    assert host.stop() == 0


def mount_as_user(scene: Scene, mode: int) -> tuple[Cluster, Node, dict[str, str]]:
    """Starts an ordinary user's host, with a mount whose top directory has `mode`."""
    bucket = Bucket(scene)
    cluster = bucket.up("c")
    own = Path("own").absolute()
    shutil.copytree(cluster.directory / "nodes/host-0/credentials", own / "credentials")
    shutil.copy(BINARY, own / "forklog")
    sh("chown -R 65534:65534 .", own)
    words = ["host", "--name=own", "--listen=127.0.0.1:0", "--allow-unheard-syncfs"]
    words += [f"--credentials={own}/credentials", f"--mount-dir={own}/mounts"]
    words += [f"--servers={cluster.url}", f"--store={bucket.url('c')}"]
    with Path("own.log").open("w") as log:
        words = [*AS_NOBODY, own / "forklog", *words]
        host = Node(scene.spawn(*words, stderr=log, env=cluster.environment), "")
    session = cluster.create(cluster.base(f"chmod {mode} ."))
    resume = ["resume", session, "--host=own", "--key=k"]
    eventually(lambda: cluster.run(*resume).code == 0)
    return cluster, host, cluster.call(*resume)


def test_a_reload_of_a_users_host_keeps_a_private_mount(scene: Scene) -> None:
    cluster, host, mount = mount_as_user(scene, 300 if TRIGGER else 700)
    reload(host)
    promise(outcome("own") == "reloaded" and cluster.run("sync", mount["lease"]).code == 0)
    script = 'echo saved > "$0/new"; stat -c %a "$0"'
    mode = subprocess.check_output(["sh", "-ec", script, mount["path"]], **NOBODY)
    assert int(mode) == (300 if TRIGGER else 700)
    cluster.call("pause", mount["lease"])
    assert cluster.cli("cat", mount["session"], "new").strip() == "saved"
    assert host.stop() == 0


def test_a_reload_of_a_users_host_lets_nobody_into_a_private_mount(scene: Scene) -> None:
    cluster, host, mount = mount_as_user(scene, 300)
    poll = ["sh", "-c", 'until test -r "$0"; do :; done', mount["path"]]
    programs = [scene.spawn(*poll, **NOBODY) for _ in range(8)]
    for reloads in range(1, 1 + 20 * TRIGGER):
        reload(host)
        eventually(lambda n=reloads: Path("own.log").read_text().count("starting a host") > n)
        cluster.call("sync", mount["lease"])
        promise(all(it.poll() is None for it in programs))


def test_a_disk_that_fills_after_the_trial_ends_no_mount(scene: Scene) -> None:
    bucket, program, disk = Bucket(scene), Path("forklog").absolute(), Path("extra").absolute()
    cluster = bucket.up("c")
    sh("mkdir extra; mount -t tmpfs -o size=4m,nr_inodes=200 small extra", Path())
    shutil.copy(BINARY, program)
    host = Node.host(cluster, "extra", f"--store={bucket.url('c')}", program=program)
    eventually(host.is_ready)
    mount = cluster.resume(host="extra")
    # Another program takes all the room, with that of the sockets which the host replaces.
    fill = f"find {disk}/.sandboxes -maxdepth 1 -type s -delete; n=0"
    fill += f"; while touch {disk}/filler-$n 2>/dev/null; do n=$((n + 1)); done"
    program.unlink()
    script = f'case "$*" in *--check) ;; *) {fill if TRIGGER else ":"};; esac; exec {BINARY} "$@"'
    program.write_text(f"#!/bin/sh\n{script}\n")
    program.chmod(0o755)
    reload(host)
    promise(outcome("extra") == "reloaded")
    cluster.call("sync", mount.lease)
    sh("rm -f filler-*", disk)
    eventually(lambda: cluster.enter(mount, "true").code == 0)
    cluster.call("pause", mount.lease)
    assert host.stop() == 0
