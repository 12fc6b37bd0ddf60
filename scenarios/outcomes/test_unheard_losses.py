"""A container is lost only to a fault, and some caller hears of that."""

import os
import signal
from pathlib import Path

import pytest

import forklog
from harness import TRIGGER, Cluster, Mount, Scene, eventually, promise
from harness.processes import child_of, listening_shim
from outcomes.test_command_damage import damaged

# As crun does for a moment, it leaves a process of its own as the init's parent.
LINGERING_RUNTIME = """#!/usr/bin/python3
import ctypes, os, subprocess, sys, time
if "--detach" not in sys.argv:
    os.execvp("crun", sys.argv)
heard, told = os.pipe()
if os.fork():
    sys.exit(os.read(heard, 1)[0])
ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)
os.write(told, bytes([subprocess.call(["crun", *sys.argv[1:]])]))
time.sleep(3)
"""


def test_a_container_outlives_its_runtimes_last_process(scene: Scene) -> None:
    runtime = Path("crun").absolute()
    runtime.write_text(LINGERING_RUNTIME)
    runtime.chmod(0o755)
    cluster = scene.up(f"--runtime={runtime}")
    done = cluster.exec(cluster.resume(cluster.create(cluster.image())), "sleep 4")
    promise(done.code == 0, done)


@pytest.mark.parametrize("is_read", [False, True])
def test_only_an_outcome_that_is_read_tells_of_a_loss(cluster: Cluster, is_read: bool) -> None:
    mount = cluster.container()
    with cluster.client() as client, client.start(mount.lease, "sleep", "999") as server:
        kill_container(cluster, mount, 1)
        if is_read:
            with pytest.raises(forklog.Interrupted):
                server.wait()
        kinds = [cluster.exec(mount, ":", "--json").kind for _ in range(2)]
    promise(kinds == ["ok" if is_read else "interrupted", "ok"], kinds)


def kill_container(cluster: Cluster, mount: Mount, errors: int) -> None:
    """Returns once so many of the host's commands have ended with an error."""
    os.kill(child_of(listening_shim(mount), "/dev/init"), signal.SIGKILL)
    metrics = ["GET", f"{cluster.address('host-0')}/metrics", cluster.admin_token]
    line = f'commands_total{{outcome="error"}} {errors}\n'
    eventually(lambda: line in cluster.request(*metrics).text)


def test_an_earlier_loss_hides_no_death(scene: Scene) -> None:
    cluster, mount = damaged(scene)
    with cluster.client() as client, client.start(mount.lease, "sleep", "999"):
        first = cluster.exec(mount, "cat /data > /dev/null", "--json")
        assert first.kind == ("interrupted" if TRIGGER else "ok")
        kill_container(cluster, mount, 1 + TRIGGER)
        kinds = [cluster.exec(mount, ":", "--json").kind for _ in range(2)]
    promise(kinds == ["interrupted", "ok"], kinds)


def test_a_death_is_told_once_and_its_late_readers_hide_no_other(cluster: Cluster) -> None:
    mount = cluster.container()
    with cluster.client() as client:
        early, late = (client.start(mount.lease, "sleep", "999") for _ in range(2))
        kill_container(cluster, mount, 2)
        with pytest.raises(forklog.Interrupted):
            early.wait()
        promise(cluster.exec(mount, ":").code == 0)
        with client.start(mount.lease, "sleep", "999"):
            kill_container(cluster, mount, 3)
            with pytest.raises(forklog.Interrupted):
                late.wait()
            kinds = [cluster.exec(mount, ":", "--json").kind for _ in range(2)]
    promise(kinds == ["interrupted", "ok"], kinds)
