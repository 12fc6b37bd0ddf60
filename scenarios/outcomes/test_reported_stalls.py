"""A server tells its callers of the stalls that may have held their calls up."""

import time

import pytest

from harness import TRIGGER, Scene, promise


@pytest.mark.parametrize("node", ["store", "server-0", "server-1"])
def test_an_answer_lists_a_recent_freeze(scene: Scene, node: str) -> None:
    cluster = scene.up(servers=2)
    session = cluster.create()
    with cluster.frozen(node):
        time.sleep(3 * TRIGGER)
    for server in "server-0", "server-1":
        url = f"{cluster.address(server)}/v1/show"
        answer = cluster.request("POST", url, cluster.admin_token, json={"session": session})
        spans = [it.split("-") for it in answer.headers.get("forklog-stalls", "0-0").split(",")]
        promise(max(float(began) - float(ended) for began, ended in spans) >= 1, answer.headers)
