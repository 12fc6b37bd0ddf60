"""The Python client tells the queue which leases a waiting call keeps."""

import asyncio
import json
from concurrent.futures import ThreadPoolExecutor

import forklog
from harness import PATIENCE, TRIGGER, Request, Scene, eventually, promise

from .callers import LONG_WAIT, Team, overview


def test_trials_that_keep_earlier_forks_in_blocks_are_found_deadlocked(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=6")
    red = Team(cluster)
    roots = [red.client.resume(red.create(), host="any") for _ in range(2)]
    firsts = [red.client.spawn(it.lease, 2) for it in roots]

    def trial(root: forklog.Workspace, first: forklog.Workspaces) -> str:
        try:
            wait = forklog.Wait(timeout=LONG_WAIT + PATIENCE)
            with root, first, red.client.spawn(root.lease, 2, wait=wait):
                return "finished"
        except forklog.ForklogError as failure:
            return failure.kind

    with ThreadPoolExecutor() as pool:
        outcomes = sorted(pool.map(trial, roots, firsts))
    promise(outcomes == ["finished", "invalid"], outcomes)


def test_a_call_names_only_leases_that_cannot_end_before_it(scene: Scene) -> None:
    cluster = scene.up()
    proxy, named, base = scene.proxy(cluster.url), [], cluster.base()

    def record(request: Request) -> None:
        if request.path in ("/v1/spawn", "/v1/resume"):
            named.append(json.loads(request.body).get("wait", {}).get("holds", []))

    async def trial(client: forklog.AsyncClient) -> None:
        async with await client.resume(await client.create(base), host="any") as root:
            async with await client.spawn(root.lease, 2, wait=True) as forks:
                promise(named[-1] == [root.lease], named)
                await forks[0].pause()
                await (await client.spawn(root.lease, 1, wait=True)).pause()
                promise(named[-1] == [root.lease, forks[1].lease], named)
                # Another task may pause the forks while this one waits.
                task = asyncio.create_task(client.spawn(root.lease, 1, wait=True))
                await (await task).pause()
                promise(named[-1] == [], named)
            session, wait = await client.create(base), forklog.Wait(for_running_trial=True)
            verifier = await asyncio.create_task(client.resume(session, host="any", wait=wait))
            promise(named[-1] == [root.lease], named)
        await client.resume(await client.create(base), host="any", wait=wait)
        promise(named[-1] == [], verifier)

    async def run() -> None:
        async with forklog.AsyncClient(proxy.url, token=cluster.admin_token) as client:
            await trial(client)

    proxy.rule = record
    asyncio.run(run())


def test_a_queued_spawn_follows_a_parent_that_moves(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", "--host-arg=--capacity=2", hosts=3)
    with cluster.client() as client, ThreadPoolExecutor() as pool:
        image = cluster.image()
        parent = client.resume(client.create(image), host="host-0", carry_on=True)
        parent.exec("sh", "-c", "echo saved > /note")
        rivals = client.spawn(client.create(image), 2, hosts=["host-1"])
        wait = forklog.Wait(timeout=3 * PATIENCE)
        spawn = pool.submit(client.spawn, parent.lease, 2, hosts=["host-1"], wait=wait)
        eventually(lambda: overview(cluster)["waiting"]["calls"] == 1)
        if TRIGGER:
            cluster.call("cluster", "kill", "host-0")
            eventually(lambda: parent.moves)
        rivals.pause()
        promise(spawn.exception() is None, spawn.exception())
        promise(spawn.result()[0].read_file("/note") == b"saved\n")
