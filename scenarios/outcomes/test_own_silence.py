"""A lease's own pack waits in the buffers of a narrow link, and nothing has failed."""

import threading
import time
from pathlib import Path

import pytest

from adapters.test_harbor_scores import TASK, WAITING, add_task, agent
from harness import TRIGGER, Cluster, Request, Scene, eventually, promise
from harness.labs import harbor_trial

SAVE = "dd if=/dev/urandom of=/tmp/data bs=1M count=1 conv=fsync"


def test_a_leases_own_save_takes_no_timeout_from_a_busy_command(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    mount, is_buffered, is_over = cluster.container(), threading.Event(), threading.Event()

    def drain(request: Request) -> None:
        if len(request.body) > 1 << 16:
            is_buffered.set()
            is_over.wait(len(request.body) / 500 * TRIGGER)

    proxy.rule = drain
    try:
        cluster.start("exec", mount.lease, "--", *SAVE.split())
        eventually(is_buffered.is_set)
        flags = "--json", "--time-limit=10", "--timeout=10"
        done = cluster.exec(mount, "while :; do :; done", *flags)
    finally:
        is_over.set()
    promise(done.json.get("timed_out"), done)


def test_an_agents_own_save_takes_no_score_away(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    add_task(cluster, "false")

    def drain(request: Request) -> None:
        if len(request.body) > 1 << 16:
            time.sleep(10 * TRIGGER)

    proxy.rule = drain
    trial = harbor_trial(cluster, TASK, SAVE, "oracle", WAITING)
    assert trial["agent_execution"], trial
    promise(trial["reward_valid"], trial["exception_info"])


@pytest.mark.parametrize("delay", [0.4, 2.4], ids=["slow", "silent"])
def test_a_queue_on_the_hosts_link_holds_no_trial_up(
    scene: Scene, cluster: Cluster, delay: float
) -> None:
    link = scene.link(cluster.address("host-0"))
    cluster.call("cluster", "down")
    cluster.call("cluster", "up", "--runtime=runc", f"--host-arg=--advertise={link.url}")
    add_task(cluster, "false")
    full = Path("full").resolve()
    link.watch = lambda _: setattr(link, "delay", delay * TRIGGER * full.exists())
    body = """
        open("full", "w").close()
        for _ in range(3):
            await environment.exec("sleep 1")
        os.remove("full")
        raise TimeoutError"""
    promise((trial := harbor_trial(cluster, TASK, "", agent(body)))["reward_valid"], trial)
