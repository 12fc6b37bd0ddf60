"""A roll-back or a move keeps its place in a full cluster, and only a prompt one does."""

import pytest

from harness import Scene, eventually, promise

from .callers import Call, Team, leaders


@pytest.mark.parametrize("full", ["cluster", "team"])
def test_a_roll_back_hands_its_place_on(scene: Scene, full: str) -> None:
    cluster = scene.up(f"--host-arg=--capacity={2 if full == 'cluster' else 100}")
    red = Team(cluster, limit=2 if full == "team" else None)
    parent, mount = (red.resume().listed().mounts[0] for _ in range(2))
    rival = red.spawn(1, parent["session"], wait={}).in_queue().keep_asking()
    for _ in range(3):
        back = {"lease": mount["lease"], "to": f"{mount['session']}@0", "wait": {}}
        (mount,) = Call(red, "roll-back", back).granted().mounts
        promise(rival.kind == "unavailable" and red.client.quota("red").used == 2, rival)
    red.pause(mount["lease"])
    eventually(lambda: rival.kind == "ok")


def test_a_roll_back_needs_nothing_of_the_host_that_it_leaves(scene: Scene) -> None:
    cluster = scene.up(hosts=2)
    red = Team(cluster, limit=1)
    (old,) = red.resume(host="host-0", host_timeout_ms=3_600_000).granted().mounts
    with cluster.frozen("host-0"):
        back = {"lease": old["lease"], "to": f"{old['session']}@0", "host": "host-1", "wait": {}}
        Call(red, "roll-back", back).granted()
        promise(red.client.show_lease(old["lease"]).ended is not None)


def test_a_new_leader_keeps_a_drained_sessions_place(scene: Scene) -> None:
    cluster = scene.up(hosts=2)
    red = Team(cluster, limit=1)
    (old,) = red.resume(host="host-0").granted().mounts
    start = red.resume(host="host-1", wait={}).in_queue()
    cluster.call("cluster", "drain", "host-0", "--pause")
    cluster.call("cluster", "restart", "server-0")
    eventually(lambda: leaders(cluster) == ["server-0"])
    start.in_queue()
    move = red.resume(old["session"], host="host-1", wait={})
    eventually(lambda: "ok" in (move.ask().kind, start.ask().kind))
    promise(move.kind == "ok", start)


def test_a_session_that_was_drained_long_ago_passes_no_start(scene: Scene) -> None:
    cluster = scene.up(hosts=2)
    red = Team(cluster, limit=1)
    (old,) = red.resume(host="host-0").granted().mounts
    cluster.call("cluster", "drain", "host-0", "--pause")
    # This is let in only once the old place has been given up.
    (other,) = red.resume(host="host-1", wait={}).granted().mounts
    early = red.resume(wait={}).in_queue().keep_asking()
    red.client.fork(old["session"])
    late = red.resume(old["session"], wait={}).in_queue().keep_asking()
    red.pause(other["lease"])
    eventually(lambda: "ok" in (early.kind, late.kind))
    promise(early.kind == "ok", late)
