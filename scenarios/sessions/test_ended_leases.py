"""A lease ends only for a cause, and once it has ended nothing of it works."""

import subprocess
import sys
import time
from pathlib import Path

from harness import TRIGGER, Cluster, Scene, promise, within

TRIES = 3


def replace_token(cluster: Cluster, path: str, life: str) -> None:
    token = cluster.directory / "nodes" / path
    new = token.with_name("new")
    new.touch(0o600)
    new.write_text(cluster.token("--scope=host", f"--expires={life}"))
    new.replace(token)


def test_an_empty_fsync_does_not_succeed_after_fenced(scene: Scene) -> None:
    cluster = scene.up()
    link = scene.link(cluster.address("host-0"))
    cluster.call("cluster", "down")
    cluster.call("cluster", "up", f"--host-arg=--advertise={link.url}")

    def succeeds() -> bool:
        link.to_server.set()
        mount = cluster.resume()
        write = "" if TRIGGER else "os.write(file, b'new'); "
        program = f"import os; file = os.open('{mount.path}/file', os.O_RDWR); print(flush=True); "
        program += f"input(); {write}os.fsync(file)"
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        caller = scene.spawn(sys.executable, "-c", program, **pipes)
        assert caller.stdin and caller.stdout and caller.stdout.readline()
        link.to_server.clear()
        cluster.call("cluster", "freeze", "host-0")
        cluster.call("delete", mount.session, "--force")
        assert cluster.run("--json", "sync", mount.lease).kind == "fenced"
        with cluster.frozen("server-0"):
            cluster.call("cluster", "thaw", "host-0")
            caller.stdin.write(b"\n")
            return within(10, lambda: caller.poll() is not None) and caller.returncode == 0

    promise(not any(succeeds() for _ in range(TRIES if TRIGGER else 1)))


def test_a_stalled_host_loses_only_what_was_not_synced(cluster: Cluster) -> None:
    """A stalled host is as silent as a dead one, so its lease lapses in the same way."""
    mount = cluster.resume()
    (mount.path / "file").write_text("synced")
    saved = cluster.call("sync", mount.lease)["position"]
    with cluster.frozen("host-0"):
        refused = cluster.run("--json", "--timeout=60", "sync", mount.lease)
    promise(refused.kind == "fenced", refused)
    promise(cluster.run("--json", "sync", mount.lease).kind == "fenced")
    resumed = cluster.call("resume", mount.session)
    promise(resumed["position"] == saved and Path(resumed["path"], "file").read_text() == "synced")


def test_a_failed_takeover_leaves_the_old_lease(scene: Scene) -> None:
    cluster = scene.up(hosts=2)
    mount = cluster.resume()
    flags = ["--host=host-1", "--timeout=20", *["--takeover"] * TRIGGER]
    with cluster.frozen("host-1"):
        assert cluster.run("resume", mount.session, *flags).code
    synced = cluster.run("--json", "sync", mount.lease)
    assert synced.kind in ("ok", "fenced"), synced
    promise(synced.kind == "ok", synced)


def test_stores_past_the_quota_leave_the_lease(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--quota-mib=8")
    mount = cluster.resume()
    program = f"""import mmap, os, sys
file = os.open(sys.argv[1], os.O_RDWR)
os.ftruncate(file, {(64 if TRIGGER else 4) << 20})
with mmap.mmap(file, 0) as mapping:
    mapping[:] = os.urandom(len(mapping))"""
    words = [sys.executable, "-c", program, mount.path / "file"]
    scene.spawn(*words, stderr=subprocess.DEVNULL).wait()
    cluster.run("sync", mount.lease)
    time.sleep(1)
    promise(cluster.run("--json", "sync", mount.lease).kind != "fenced")


def test_a_pause_waits_for_a_new_token(cluster: Cluster) -> None:
    mount, token = cluster.resume(), "host-0/credentials/token"
    (mount.path / "file").write_text("saved")
    cluster.call("sync", mount.lease)
    replace_token(cluster, token, "1s" if TRIGGER else "1h")
    time.sleep(4)
    pause = cluster.start("pause", mount.lease)
    within(10, lambda: pause.poll() is not None)
    replace_token(cluster, token, "1h")
    promise(pause.wait() == 0, pause.communicate())


def test_an_expiry_is_tried_again_after_a_denial(cluster: Cluster) -> None:
    token = "server-0/credentials/host-token"

    def is_paused() -> bool:
        mount = cluster.resume(None, "--ttl=8s")
        replace_token(cluster, token, "1s" if TRIGGER else "1h")
        time.sleep(14)
        replace_token(cluster, token, "1h")
        return within(15, lambda: not cluster.call("show", mount.session)["holder"])

    promise(all(is_paused() for _ in range(TRIES if TRIGGER else 1)))
