"""A sealed lease's programs run ahead of their saves, and only its container reaches its files."""

import os
import signal
import socket
import stat
import threading
import time
from pathlib import Path

import pytest

import forklog
from harness import PATIENCE, Cluster, Request, Result, Scene, eventually, promise

from .slow_saves import NEAR, SAVE, WRITE, SlowSaves

STARTED = "starting a host"


@pytest.mark.parametrize("runtime", ["runc", "crun", "runsc"])
def test_no_sync_call_waits_for_its_save(scene: Scene, runtime: str) -> None:
    saves = SlowSaves.start(scene, "--sealed", "--network=none", runtime=runtime)
    script = f"{SAVE}; sync -f /work; sync -d /work/saved; sync /work; touch /work/ahead; echo told"
    command = saves.cluster.start("exec", saves.mount.lease, "--", "sh", "-ec", script)
    eventually(lambda: saves.has("ahead") and saves.has_pack.is_set())
    assert command.poll() is None
    saves.released.set()
    promise(Result.of(command).ok().out == "told\n")


def test_output_that_follows_no_sync_waits_for_no_save(scene: Scene) -> None:
    saves = SlowSaves.start(scene, "--sealed")
    saves.cluster.exec(saves.mount, WRITE).ok()
    assert saves.has_pack.wait(PATIENCE)
    assert saves.cluster.exec(saves.mount, "echo told").out == "told\n"
    assert "saved" not in saves.cluster.cli("ls", f"{saves.mount.session}@saved", "work")


def test_a_takeover_drops_what_the_gate_holds(scene: Scene) -> None:
    saves = SlowSaves.start(scene, "--sealed")
    script = f"{SAVE}; echo told; touch /work/ahead"
    command = saves.cluster.start("exec", saves.mount.lease, "--", "sh", "-c", script)
    eventually(lambda: saves.has("ahead"))
    saves.cluster.call("resume", saves.mount.session, "--host=host-1", "--takeover")
    result = Result.of(command)
    promise((result.code, result.out) == (125, "") and "lease" in result.err, result)


def test_a_sealed_lease_has_no_path(cluster: Cluster) -> None:
    session = cluster.create(cluster.image(), "--sealed")
    assert cluster.run("--json", "run", session, "--in-place", "--", "true").kind == "invalid"
    lease = cluster.cli("resume", session)
    assert cluster.call("show", session)["holder"]["lease"] == lease
    (child,) = cluster.call("fork", session, "--resume")["children"]
    assert "path" not in child
    assert not any(it.get("path") for it in cluster.call("cluster", "status")["mounts"])
    for words in (["--spec"], ["--", "true"], ["--in-place", "--", "true"]):
        refusal = cluster.run("enter", lease, *words)
        assert refusal.code != 0 and "--no-sealed" in refusal.err, refusal
    place = cluster.directory / "mounts" / "host-0" / lease
    assert stat.S_IMODE(place.stat().st_mode) == 0o500

    cluster.cli("exec", lease, "--", "sh", "-c", "echo seen > /work/file")
    opened = cluster.cli("resume", cluster.cli("fork", session, "--no-sealed"))
    assert Path(opened, "work/file").read_text() == "seen\n"


def test_the_gate_outlasts_an_upgrade_of_the_host(own_network: None, scene: Scene) -> None:
    saves = SlowSaves.start(scene, "--sealed", f"--network={NEAR}/32")
    cluster, saves.delay = saves.cluster, 2
    script = f"nc {NEAR} 9000 -e sh -c 'read it; {SAVE}; echo told; sleep 999'"
    with socket.create_server((NEAR, 9000)) as server:
        server.settimeout(PATIENCE)
        cluster.start("exec", saves.mount.lease, "--", "sh", "-c", script)
        with server.accept()[0] as link:
            starts = cluster.log("host-0").count(STARTED)
            os.kill(cluster.pid("host-0"), signal.SIGUSR2)
            eventually(lambda: cluster.log("host-0").count(STARTED) > starts)
            link.settimeout(PATIENCE)
            link.sendall(b"go\n")
            assert link.recv(9) == b"told\n"
            cluster.call("cluster", "kill", "host-0")
    promise(saves.survives_takeover())


def test_python_says_why_a_sealed_workspace_has_no_path(cluster: Cluster) -> None:
    with cluster.client() as client:
        workspace = client.resume(client.create(cluster.image(), sealed=True))
        assert workspace.sealed and workspace.exec("echo", "text").stdout == b"text\n"
        with pytest.raises(forklog.Invalid, match="sealed"):
            workspace.run("true")
        with client.spawn(workspace.lease, 1, sealed=False) as (opened,):
            assert not opened.sealed and (opened.path / "bin/sh").exists()


def test_a_poll_outlasts_its_timeout_while_the_save_advances(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    lease = cluster.cli("resume", cluster.create(cluster.image(), "--sealed"))
    cluster.cli("exec", lease, "--", "true")
    # One upload at a time takes about half a minute in all, which is twice the caller's timeout.
    turn = threading.Lock()

    def pace(request: Request) -> None:
        if request.method == "PUT" and "/packs/" in request.path:
            with turn:
                time.sleep(len(request.body) / (1 << 20))

    proxy.rule = pace
    script = "dd if=/dev/urandom of=file bs=1M count=32 conv=fsync status=none; echo told"
    result = cluster.run("--timeout=16", "exec", lease, "--", "sh", "-c", script)
    promise((result.code, result.out) == (0, "told\n"), result)


def test_a_connection_outlasts_a_long_hold(own_network: None, scene: Scene) -> None:
    """Linux gives up on an address that has not answered ARP for 3 s."""
    saves = SlowSaves.start(scene, "--sealed", f"--network={NEAR}/32")
    saves.delay = 5
    with socket.create_server((NEAR, 9000)):
        done = saves.cluster.exec(saves.mount, f"{SAVE}; nc {NEAR} 9000 -e true")
    promise(done.code == 0, done)
