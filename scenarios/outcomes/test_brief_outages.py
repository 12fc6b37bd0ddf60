"""An outage of a second or more is told, even if no call fails and transfers are under way."""

import os
import signal
import threading
import time
from pathlib import Path

import pytest

from adapters.test_harbor_scores import TASK, add_task, agent, promise_reward
from harness import TRIGGER, Cluster, Result, Scene, eventually, promise
from harness.labs import harbor_trial
from harness.proxies import Link
from outcomes.test_command_clocks import start

pytestmark = pytest.mark.usefixtures("ahead_of_others")
# Nothing fails in a cut until it has lasted 4 s.
CUT_SECONDS = 3.4


def link_to_host(scene: Scene, cluster: Cluster) -> Link:
    """Only the server's calls pass through it, so the host itself misses nothing."""
    link = scene.link(cluster.address("host-0"))
    cluster.call("cluster", "down")
    cluster.call("cluster", "up", "--runtime=runc", f"--host-arg=--advertise={link.url}")
    return link


def cut(way: threading.Event) -> None:
    if TRIGGER:
        way.clear()
        threading.Timer(CUT_SECONDS, way.set).start()


@pytest.mark.parametrize("way", ["to_server", "to_client"], ids=["call", "answer"])
def test_a_cut_before_a_host_is_told_to_the_call_that_it_held(
    scene: Scene, cluster: Cluster, way: str
) -> None:
    link = link_to_host(scene, cluster)
    with cluster.client() as client:
        held, idle = (client.resume(client.create(cluster.image())) for _ in range(2))
        for workspace in held, idle:
            workspace.exec("true")
            workspace.sync()
        cut(getattr(link, way))
        done = held.exec("true")
        promise(done.outage_seconds >= 1 and done.waited_seconds == 0, done)
        promise(held.services().lease_outage_seconds >= 1)
        promise(idle.services().lease_outage_seconds == 0)


@pytest.mark.parametrize("call", ["exec('touch /tmp/done')", "upload_file('mine', '/tmp/done')"])
def test_a_cut_before_a_host_is_not_the_agents_timeout(
    scene: Scene, cluster: Cluster, call: str
) -> None:
    link = link_to_host(scene, cluster)
    add_task(cluster, "test -e /tmp/done -a -e /tmp/more")
    Path("mine").write_text("mine")
    asked = Path("cut").resolve()

    def cut_once(_: bytes) -> None:
        if asked.exists():
            asked.unlink()
            cut(link.to_server)

    link.watch = cut_once
    body = f"""
        open("cut", "w").close()
        await environment.{call}
        await environment.exec("touch /tmp/more")"""
    settings = f"{TASK}[agent]\ntimeout_sec = {3 if TRIGGER else 60}\n"
    promise_reward(harbor_trial(cluster, settings, "", agent(body)), 1)


def test_a_brief_freeze_of_the_store_in_a_cold_read_is_a_stall(cluster: Cluster) -> None:
    mount = cluster.container("head -c 48M /dev/urandom > data")
    script = "echo; while dd bs=1M count=1 status=none | cmp -s - /dev/null; [ $? = 1 ]; do"
    script = f"{script} : > /work/more; done < /data"
    with cluster.faults("--mb-per-second=4"):
        caller, more = (
            start(cluster, mount, 600, "--", "sh", "-c", script),
            mount.path / "work/more",
        )
        for _ in range(3):
            for _ in range(2):
                eventually(more.exists)
                more.unlink()
            os.kill(cluster.pid("store"), signal.SIGSTOP)
            time.sleep(1.7 * TRIGGER)
            os.kill(cluster.pid("store"), signal.SIGCONT)
    promise((done := Result.of(caller)).json["waited_seconds"] >= 2, done)
