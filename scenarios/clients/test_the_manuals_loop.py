"""The loop of python.md survives what it says that it does."""

import re
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import Scene, eventually, promise
from rig import REPOSITORY


def test_the_rollout_step_outlives_the_host_of_a_finished_and_a_playing_child(scene: Scene) -> None:
    cluster, names = scene.up("--runtime=runc", hosts=2), dict[str, Any]()
    page = (REPOSITORY / "docs/python.md").read_text()
    exec(re.findall(r"(?s)```python\n(.*?)\nwith forklog", page)[0], names)
    wait = "echo 2 >> /log; touch /waits; until [ -e /go ]; do sleep 0.1; done"
    with cluster.client() as client, ThreadPoolExecutor() as pool:
        task = client.create(cluster.image())
        with client.spawn(task, 2, ttl=60, hosts=["host-0"]) as forks:
            names["play"](forks, 0, ["echo done > /answer"])
            playing = pool.submit(names["play"], forks, 1, ["echo 1 > /log", wait])
            eventually((forks[1].path / "waits").exists)
            cluster.call("cluster", "kill", "host-0")
            eventually(lambda: forks[1].host == "host-1" or playing.done())
            forks[1].write_file("/go", "")
            playing.result()
        promise(all(client.merge(it.session, into=task).applied for it in forks))
        promise([client.read(task, it) for it in ("answer", "log")] == [b"done\n", b"1\n2\n"])
