"""Calls that need a host which is away for a while."""

import time

from harness import PATIENCE, TRIGGER, Cluster, Scene, promise, within

from .callers import TURN_SECONDS, Call, Team, in_time, kill_unnoticed


def holders(cluster: Cluster) -> list[object]:
    return [it["holder"] for it in cluster.post("list", json={}).json()["sessions"] if it["holder"]]


def wait_through_restarts(cluster: Cluster, call: Call) -> None:
    """The server is back 7 s before host-1, whose sessions are deleted meanwhile."""
    mounted = [it["session"] for it in cluster.call("list")["sessions"] if it["holder"]]
    call.in_queue()
    cluster.call("cluster", "kill", "host-1")
    if TRIGGER:
        cluster.call("cluster", "restart", "server-0")
    promise(call.ask_for(7).kind == "unavailable", call)
    call.keep_asking()
    cluster.call("cluster", "restart", "host-1")
    for session in mounted:
        cluster.call("delete", session, "--force")
    promise(within(PATIENCE, lambda: call.kind != "unavailable") and call.leases, call)


def test_a_new_server_lets_a_queued_call_wait_for_its_host(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=1", hosts=2)
    red = Team(cluster)
    red.resume(host="host-1").listed()
    wait_through_restarts(cluster, red.resume(host="host-1", wait={}))


def test_a_new_server_takes_no_queued_spawn_for_too_large(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=1", hosts=2)
    red = Team(cluster)
    red.resume(host="host-1").listed()
    wait_through_restarts(cluster, red.spawn(2, wait={}))


def test_a_call_that_tried_a_dead_host_is_queued(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=1", hosts=2)
    red = Team(cluster)
    busy, call = red.resume(host="host-0").granted(), red.resume(wait={})
    if TRIGGER:
        kill_unnoticed(cluster, "host-1")
    else:
        red.resume(host="host-1").granted()
    promise(in_time(TURN_SECONDS, lambda: call.ask().queued), call)
    red.pause(*busy.leases)
    call.granted()


def test_a_spawn_that_fails_on_one_host_leaves_no_child_mounted(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=1", hosts=2 if TRIGGER else 1)
    spawn = Team(cluster).spawn(2)
    if TRIGGER:
        kill_unnoticed(cluster, "host-1")
    assert spawn.ask().kind == "unavailable"
    # A leader gives the caller 7 s to repeat its call.
    promise(in_time(7 + TURN_SECONDS, lambda: not holders(cluster)), holders(cluster))


def test_a_spawn_that_waited_for_a_host_has_live_children(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=1", hosts=2)
    red = Team(cluster)
    spawn = red.spawn(2, ttl_ms=5000)
    if TRIGGER:
        kill_unnoticed(cluster, "host-1")
        assert spawn.ask().kind == "unavailable"
        within(30, lambda: not holders(cluster))
        cluster.call("cluster", "restart", "host-1")
    promise(not any(it.get("ended") for it in spawn.granted().mounts), spawn)
    answered = time.monotonic()
    saves = [red.post("sync", lease=it) for it in spawn.leases]
    promise(not any("error" in it for it in saves) or time.monotonic() - answered > 5, saves)
