"""A container is lost only to a fault, and some caller hears of that."""

import os
import signal
import subprocess
import threading
from pathlib import Path

import pytest

import forklog
from harness import (
    PATIENCE,
    TRIGGER,
    Cluster,
    Mount,
    Reply,
    Request,
    Result,
    Scene,
    eventually,
    known_issue,
    promise,
)
from harness.processes import child_of, kill_and_await, listening_shim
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


@pytest.mark.parametrize("is_read", [False, True])
@pytest.mark.parametrize("victim", ["init", "shim"])
def test_a_read_that_was_given_up_tells_of_no_loss(
    cluster: Cluster, victim: str, is_read: bool
) -> None:
    mount, answered = cluster.container(), threading.Event()
    proxy = cluster.scene.proxy(cluster.address("server-0"))

    def watch(request: Request) -> Reply:
        reply = request.forward()
        if b"interrupted" in reply.body:
            answered.set()
        return reply

    proxy.rule, shim = watch, listening_shim(mount)
    with cluster.client(proxy.url, token=cluster.admin_token) as client:
        server = client.start(mount.lease, "sleep", "999")
        kill_and_await(shim if victim == "shim" else child_of(shim, "/dev/init"))
        assert not any(server.read(timeout=0)) and answered.wait(PATIENCE)
        if is_read:
            with pytest.raises(forklog.Interrupted):
                server.wait()
        kinds = [cluster.exec(mount, ":", "--json").kind for _ in range(2)]
    promise(kinds == ["ok" if is_read else "interrupted", "ok"], kinds)


@known_issue(
    harm="other",
    text="A command is `interrupted`, although its lease goes on, if the machine kills its"
    " container, sandbox, shim or `slirp4netns`, runs out of memory or disk, or replaces a path"
    " that its sandbox covers.",
)
def test_a_command_keeps_its_exit_code_when_its_shim_is_killed(cluster: Cluster) -> None:
    mount, script = cluster.container(), "echo; read line; exit 7"
    caller = cluster.start("exec", mount.lease, "--", "sh", "-c", script, stdin=subprocess.PIPE)
    assert caller.stdout and caller.stdout.readline()
    if TRIGGER:
        kill_and_await(listening_shim(mount))
    done = Result.of(caller)
    assert done.code in (7, 125), done
    promise(done.code == 7, done)
