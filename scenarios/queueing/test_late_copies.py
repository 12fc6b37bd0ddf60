"""A copy of a request that arrives after later ones undoes none of them."""

from typing import Any

import forklog
from harness import TRIGGER, Cluster, Request, Scene, eventually, promise

from .callers import Team


def recorded_client(cluster: Cluster) -> tuple[forklog.Client, dict[str, list[Request]]]:
    """Also gives the requests that the client has sent to each path."""
    proxy, sent = cluster.scene.proxy(cluster.url), {}

    def record(request: Request) -> None:
        sent.setdefault(request.path, []).append(request)

    proxy.rule = record
    client = cluster.client(proxy.url, token=cluster.admin_token)
    return cluster.scene.cleanup.enter_context(client), sent


def test_the_refusal_of_a_waiting_resume_stops_its_late_copy(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=2", hosts=2)
    red = Team(cluster)
    leases, session = red.spawn(2, hosts=["host-0"]).listed().leases, red.create()

    def send(series: int, wait: dict[str, int]) -> dict[str, Any]:
        """Gives the error. Like the clients, it starts a new series each time that it polls."""
        attempt = {"series": series, "number": 0, "oldest_awaited": 0, "last_refusal": 0}
        call = {"session": session, "host": "host-0", "key": "key", "wait": wait}
        return red.post("resume", **call, attempt=attempt).get("error", {})

    since_ms = send(2, {})["queued"]["since_ms"]
    leases += red.resume(session, "host-1").granted().leases
    assert send(3, {"since_ms": since_ms} if TRIGGER else {})["kind"] == "held"
    for lease in leases:
        red.pause(lease)
    eventually(lambda: send(1, {}).get("kind") != "unavailable")
    promise(not cluster.call("show", session)["holder"])


def test_a_late_drain_spares_a_restarted_host(scene: Scene) -> None:
    cluster = scene.up()
    client, sent = recorded_client(cluster)
    client.drain("host-0")
    client.drain("host-0", draining=False)
    if TRIGGER:
        cluster.call("cluster", "restart", "host-0")
    copies = [it for it in sent["/v1/cluster/drain"] if b"true" in it.body]
    assert copies
    eventually(lambda: all(it.forward().status != 503 for it in copies))
    ready = cluster.request("GET", f"{cluster.address('host-0')}/readyz", None)
    promise(ready.is_success, ready.text)


def test_a_late_quota_undoes_none_of_many_later_ones(scene: Scene) -> None:
    client, sent = recorded_client(scene.up())
    last = 20 if TRIGGER else 2
    for leases in range(last + 1):
        client.quota("red", leases=leases)
    eventually(lambda: sent["/v1/set-quota"][0].forward().status != 503)
    promise(client.quota("red").leases == last)
