"""A child that was rolled back is the same child, with its labels, its patch and its place."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import forklog
from clients.test_trainer_recovery import raised
from harness import (
    TRIGGER,
    Cluster,
    Reply,
    Request,
    Scene,
    eventually,
    promise,
    within,
)


@pytest.mark.parametrize("to", ["parent", "start", "step", "trimmed", "sibling"])
def test_a_child_keeps_its_present_labels_and_gains_none(cluster: Cluster, to: str) -> None:
    with cluster.client() as client:
        parent = client.create(cluster.base(), labels={"step": "1"})
        with client.spawn(parent, 2, labels={"keep": "no", "new": "yes"}) as forks:
            points = {"parent": forks.parent, "start": forks[0].sync()}
            for fork, name in zip(forks, ["step", "sibling"], strict=True):
                fork.write_file("work", name)
                points[name] = fork.sync()
            if to == "trimmed":
                points[to] = points["step"]
                client.trim(forks[0].session, before=points[to].position)
            labels = client.label(forks[0].session, {"keep": "yes", "new": None})
            for other in (parent, forks[1].session):
                client.label(other, {"step": "2", "scratch": "yes"})
            found = client.show(forks.roll_back(0, points[to]).session).labels
    promise(found == labels == {"step": "1", "keep": "yes"}, found)


@pytest.mark.parametrize("is_same_parent", [True, False])
def test_a_child_takes_no_labels_from_another_spawn(cluster: Cluster, is_same_parent: bool) -> None:
    parent = cluster.create()
    with cluster.client() as client:
        with client.spawn(parent, 1, labels={"round": "1", "scratch": "yes"}) as first:
            first[0].write_file("step", "1")
            best = first[0].sync()
        parent = parent if is_same_parent else cluster.create()
        with client.spawn(parent, 1, labels={"round": "2"}) as second:
            new = second.roll_back(0, best)
            found = client.show(new.session).labels, new.read_file("step")
    promise(found == ({"round": "2"}, b"1"), found)


def test_a_restarted_trainers_patch_has_every_step(cluster: Cluster) -> None:
    parent = cluster.create()
    with cluster.client() as client:
        forks = client.spawn(parent, 2, key="episode")
        forks[0].write_file("one", "")
        forks.roll_back(0, forks[0].sync()).write_file("two", "")
        checkpoint = forks[0].sync()
        client.label(checkpoint.session, {"best": "yes"})
    with cluster.client() as client:
        session = client.spawn(parent, 2, key="episode").roll_back(0, checkpoint).session
        found = sorted(it.path for it in client.diff(session)), client.show(session).labels
    promise(found == (["one", "two"], {"best": "yes"}), found)


def test_a_roll_back_to_the_start_needs_no_parent(cluster: Cluster) -> None:
    with cluster.client() as client, client.spawn(cluster.create(), 1) as forks:
        client.delete(forks.parent.session)
        for _ in range(2):
            (lost := forks[0]).write_file("file", "changed")
            error = raised(forklog.NotFound, lambda: forks.roll_back(0, forks.parent))
            promise(not error and forks[0].read_file("file") == b"first\n", error)
            client.delete(lost.session, force=True)


def test_a_child_gives_its_place_to_its_successor(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=2")
    with cluster.client() as client, client.spawn(cluster.create(), 2, ttl=600) as forks:
        for _ in range(2):
            promise(not raised(forklog.Unavailable, lambda: forks.roll_back(0, forks.parent)))


def test_a_refused_roll_back_leaves_the_child_mounted(cluster: Cluster) -> None:
    with cluster.client() as client, client.spawn(cluster.create(), 1) as forks:
        with pytest.raises(forklog.NotFound):
            forks.roll_back(0, forklog.models.Point(session=forks[0].session, position=99))
        forks[0].write_file("more", "")
        promise(len(list(client.sessions())) == 2)


def test_a_roll_back_queues_until_its_block_ends(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=1")
    parent, other = cluster.create(), cluster.create()

    async def train() -> None:
        async with forklog.AsyncClient(cluster=cluster.directory) as client:
            async with await client.spawn(parent, 1, wait=True) as forks:
                await forks[0].pause()
                rival = await client.resume(other, wait=True)
                rolling = asyncio.create_task(forks.roll_back(0, forks.parent))
                while not (await client.overview()).waiting.calls:
                    promise(not (await asyncio.wait([rolling], timeout=0.1))[0], rolling)
            await rival.pause()
            for late in (rolling, forks.roll_back(0, forks.parent), forks.take_over(0)):
                (outcome,) = await asyncio.gather(late, return_exceptions=True)
                promise(isinstance(outcome, forklog.Invalid), outcome)
            promise([it.holder async for it in client.sessions()] == [None] * 3)

    asyncio.run(train())


def test_a_repeated_roll_back_leaves_a_host_that_has_died(scene: Scene) -> None:
    cluster = scene.up(hosts=2)
    balancer = scene.proxy(cluster.url)

    def lose_the_answer(request: Request) -> Reply:
        reply = request.forward()
        return Reply(504) if request.path in ("/v1/roll-back", "/v1/spawn") else reply

    with forklog.Client(balancer.url, token=cluster.admin_token, timeout=8) as client:

        def holders() -> list[forklog.models.HolderInfo]:
            return [it.holder for it in client.sessions() if it.holder]

        forks = client.spawn(cluster.create(), 1)
        forks[0].pause()
        passing, balancer.rule = balancer.rule, lose_the_answer
        while not holders():
            assert raised(forklog.Unavailable, lambda: forks.roll_back(0, forks.parent))
        balancer.rule = passing
        cluster.call("cluster", "kill", holders()[0].host)
        eventually(lambda: not any(it.live for it in holders()))
        promise(not raised(forklog.Unavailable, lambda: forks.roll_back(0, forks.parent).sync()))


def test_a_roll_back_to_an_unknown_host_leaves_the_child_mounted(cluster: Cluster) -> None:
    with cluster.client() as client, client.spawn(cluster.create(), 1) as forks:
        missing = forklog.models.Point(session=forks[0].session, position=99)
        with pytest.raises(forklog.NotFound):
            forks.roll_back(0, forks.parent if TRIGGER else missing, host="host-9")
        promise(not within(10, lambda: client.show(forks[0].session).holder is None))


def test_a_roll_back_to_a_draining_host_leaves_the_child_mounted(scene: Scene) -> None:
    cluster = scene.up(hosts=2)
    with (
        forklog.Client(cluster.url, token=cluster.admin_token, timeout=5) as client,
        client.spawn(cluster.create(), 1, hosts=["host-0"]) as forks,
    ):
        client.drain("host-1")
        with pytest.raises(forklog.Unavailable):
            forks.roll_back(0, forks.parent, host="host-1")
        promise(not raised(forklog.Fenced, forks[0].sync))


@pytest.mark.parametrize("by", ["id", "label"])
def test_the_lost_session_can_be_deleted_at_once(scene: Scene, by: str) -> None:
    cluster, has_tried = scene.up(), threading.Event()
    balancer = scene.proxy(cluster.url)

    def hold_pauses(request: Request) -> None:
        if TRIGGER and request.path == "/v1/pause":
            has_tried.wait(15)

    balancer.rule = hold_pauses
    with (
        forklog.Client(balancer.url, token=cluster.admin_token) as client,
        client.spawn(cluster.create(), 1) as forks,
    ):
        lost = forks[0]
        if not TRIGGER:
            lost.pause()
        forks.roll_back(0, forks.parent)
        client.label(lost.session, {"state": "lost"})
        deletes = {
            "id": lambda: client.delete(lost.session),
            "label": lambda: client.delete_labelled({"state": "lost"}),
        }
        error = raised(forklog.Held, deletes[by])
        has_tried.set()
    promise(not error, error)


def test_roll_backs_to_each_others_full_hosts_both_end(scene: Scene) -> None:
    cluster, hosts = scene.up("--host-arg=--capacity=1", hosts=2), ["host-0", "host-1"]
    with (
        cluster.client(timeout=30) as client,
        client.spawn(cluster.create(), 2, hosts=hosts) as forks,
        ThreadPoolExecutor() as pool,
    ):
        moves = [pool.submit(forks.roll_back, n, forks.parent, host=hosts[1 - n]) for n in (0, 1)]
        promise(not any(it.exception() for it in moves) and forks[0].host == "host-1")
