"""A `with` block whose cancellation comes again at every `await`, as under anyio."""

import asyncio

import forklog
from harness import Cluster, promise


def test_a_block_that_keeps_being_cancelled_pauses_its_mounts(cluster: Cluster) -> None:
    parent, children = cluster.create(), []

    async def hold() -> None:
        client = forklog.AsyncClient(cluster.url, token=cluster.admin_token)
        async with client, await client.spawn(parent, 2) as forks:
            children.extend(it.session for it in forks)
            await asyncio.Event().wait()

    async def cancel() -> None:
        holding = asyncio.create_task(hold())
        while not children and not holding.done():
            await asyncio.sleep(0.01)
        while holding.cancel():
            await asyncio.sleep(0)
        assert holding.cancelled()

    asyncio.run(cancel())
    promise([cluster.call("show", it).get("holder") for it in children] == [None, None])
