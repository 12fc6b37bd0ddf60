"""A command whose frames forklog has held up is right, or has no score."""

import os
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from harness import PATIENCE, Cluster, Mount, Result, Scene, eventually, promise

from .slow_saves import NEAR, SAVE, SlowSaves


def networked(scene: Scene) -> tuple[Cluster, Mount]:
    cluster = scene.up("--runtime=runc", "--container-network")
    return cluster, cluster.container("", "--sealed", f"--network={NEAR}/32")


def start(cluster: Cluster, mount: Mount, script: str, *flags: str) -> subprocess.Popen:
    return cluster.start("--json", "exec", mount.lease, *flags, "--", "sh", "-c", script)


@contextmanager
def connected(
    cluster: Cluster, mount: Mount, script: str, *flags: str
) -> Iterator[tuple[subprocess.Popen, socket.socket]]:
    """Runs `script` with a connection to the test as its input and output."""
    with socket.create_server((NEAR, 9000)) as server:
        server.settimeout(PATIENCE)
        caller = start(cluster, mount, f"nc {NEAR} 9000 -e sh -c '{script}'", *flags)
        with server.accept()[0] as link:
            link.settimeout(PATIENCE)
            yield caller, link


def test_a_frozen_host_interrupts_a_command_whose_frames_it_holds(
    own_network: None, scene: Scene
) -> None:
    cluster, mount = networked(scene)
    with connected(cluster, mount, "echo ready; read -r go; echo request; sleep 1; exit 1") as (
        caller,
        link,
    ):
        assert link.recv(9) == b"ready\n"
        with cluster.frozen("host-0"):
            link.sendall(b"go\n")
            time.sleep(3)
        result = Result.of(caller)
    promise(result.json.get("error", {}).get("kind") == "interrupted", result)


def test_a_frozen_host_interrupts_no_command_that_sends_nothing(
    own_network: None, scene: Scene
) -> None:
    cluster, mount = networked(scene)
    with connected(cluster, mount, "echo ready; read -r go; exit 7") as (caller, link):
        assert link.recv(9) == b"ready\n"
        with cluster.frozen("host-0"):
            time.sleep(2)
        link.sendall(b"go\n")
        result = Result.of(caller)
    promise(result.json.get("exit") == 7, result)


def test_a_command_that_gives_up_early_in_an_outage_has_no_score(
    own_network: None, scene: Scene
) -> None:
    cluster, mount = networked(scene)
    script = f"echo ready; read -r go; {SAVE}; echo request; sleep 0.5; exit 1"
    with connected(cluster, mount, script) as (caller, link):
        assert link.recv(9) == b"ready\n"
        with cluster.frozen("store"):
            link.sendall(b"go\n")
            eventually(lambda: "leases are stalled" in cluster.log("host-0"))
        result = Result.of(caller)
    promise(result.json.get("error", {}).get("kind") == "interrupted", result)


def test_a_large_sync_holds_no_frames_even_after_an_upgrade(
    own_network: None, scene: Scene
) -> None:
    saves = SlowSaves.start(scene, "--sealed", f"--network={NEAR}/32")
    large = "dd if=/dev/urandom of=/work/large bs=1M count=16 conv=fsync; touch /work/ahead"
    starts = saves.cluster.log("host-0").count("starting a host")
    os.kill(saves.cluster.pid("host-0"), signal.SIGUSR2)
    eventually(lambda: saves.cluster.log("host-0").count("starting a host") > starts)
    saves.cluster.exec(saves.mount, "true").ok()
    writer = start(saves.cluster, saves.mount, large)
    eventually(lambda: saves.cluster.call("top")["leases"][0]["saving"] > 0 or saves.has("ahead"))
    promise(not saves.has("ahead"))
    with connected(saves.cluster, saves.mount, "echo told") as (_, link):
        assert link.recv(9) == b"told\n"
    saves.released.set()
    Result.of(writer).ok()


def test_a_host_that_is_frozen_past_a_commands_patience_leaves_it_no_score(
    own_network: None, scene: Scene, ahead_of_others: None
) -> None:
    cluster, mount = networked(scene)
    script, limits = (
        "echo ready; read -r go; echo request; exit 1",
        ["--time-limit=5", "--timeout=5"],
    )
    with connected(cluster, mount, script, *limits) as (caller, link):
        assert link.recv(9) == b"ready\n"
        with cluster.frozen("host-0"):
            link.sendall(b"go\n")
            time.sleep(7)
        result = Result.of(caller)
    promise("error" in result.json, result)


def test_a_frame_that_once_waited_voids_no_later_command(own_network: None, scene: Scene) -> None:
    cluster, mount = networked(scene)
    neighbour = cluster.resume()
    with cluster.faults("--latency-ms=400"):
        with connected(cluster, mount, f"{SAVE}; echo told") as (caller, link):
            assert link.recv(9) == b"told\n"
            Result.of(caller).ok()
        cluster.call("sync", mount.lease)
    with connected(cluster, mount, "echo ready; read -r go; exit 7") as (caller, link):
        assert link.recv(9) == b"ready\n"
        with cluster.frozen("store"):
            (neighbour.path / "large").write_bytes(os.urandom(1 << 20))
            cluster.start("sync", neighbour.lease)
            eventually(lambda: "leases are stalled" in cluster.log("host-0"))
        link.sendall(b"go\n")
        result = Result.of(caller)
    promise(result.json.get("exit") == 7, result)


def test_services_are_listed_as_an_outage_begins(own_network: None, scene: Scene) -> None:
    cluster, mount = networked(scene)
    script = f"echo ready; read -r go; {SAVE}; echo request; sleep 999"
    with connected(cluster, mount, script) as (_, link), ThreadPoolExecutor(16) as pool:
        assert link.recv(9) == b"ready\n"
        with cluster.frozen("store"):
            link.sendall(b"go\n")
            calls = []
            while "leases are stalled" not in cluster.log("host-0"):
                calls.append(pool.submit(cluster.post, "services", json={"lease": mount.lease}))
                time.sleep(0.1)
        answers = [it.result().text for it in calls]
    promise(not any("was killed" in it for it in answers), answers)
