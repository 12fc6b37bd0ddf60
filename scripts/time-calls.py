"""Times each call once, on the empty cluster that the environment names.

    forklog cluster up --profile s3 && python scripts/time-calls.py DIR SESSIONS

DIR becomes the base. SESSIONS forks each write a file, in families of 16.
"""

import asyncio
import sys
import tempfile
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from typing import TypeVar

import forklog

T = TypeVar("T")
U = TypeVar("U")
FORKS = 16
COMMITS = 200


async def timed(name: str, call: Awaitable[T]) -> T:
    started = time.monotonic()
    answer = await call
    print(f"{time.monotonic() - started:8.3f} s  {name}", flush=True)
    return answer


async def listed(items: AsyncIterator[T]) -> list[T]:
    return [item async for item in items]


async def each(items: Iterable[T], call: Callable[[T], Awaitable[U]], at_once: int) -> list[U]:
    turns = asyncio.Semaphore(at_once)

    async def one(item: T) -> U:
        async with turns:
            return await call(item)

    return await asyncio.gather(*map(one, items))


async def main(directory: str, sessions: int) -> None:
    async with forklog.AsyncClient(timeout=600) as client:
        base = await timed("import", client.import_dir(directory))

        async def family(number: int) -> list[str]:
            parent = await client.create(base, labels={"run": str(number % 2)})
            async with await client.spawn(parent, FORKS) as forks:
                await asyncio.gather(*(it.write_file("own", it.lease * 9999) for it in forks))
            return [parent, *(fork.session for fork in forks)]

        families = await timed("fill", each(range(sessions // FORKS), family, 8))
        parent, child, other = families[0][:3]
        await timed("create", client.create(base))
        await timed("fork 1000", client.fork(child, 1000))
        await timed("show", client.show(child))
        await timed("list", listed(client.sessions()))
        await timed("list by label", listed(client.sessions({"run": "1"})))
        await timed("log", listed(client.log(child)))
        await timed("graph", client.graph(child))
        await timed("ls", listed(client.ls(child)))
        await timed("cat", client.read(child, "own"))
        await timed("diff -p", listed(client.diff(child, patch=True)))
        with tempfile.TemporaryDirectory() as scratch:
            await timed("export", client.export(child, f"{scratch}/out"))
        assert (await timed("merge", client.merge(child, parent))).applied
        await timed("trim", client.trim(other, before=(await client.show(other)).position))
        await timed("status", client.status())
        await timed("du", client.du())
        await timed("commit", client.commit(child, name="first"))

        async def commit(number: int) -> str:
            return await client.commit(families[number % len(families)][1], name=f"b{number}")

        bases = await timed(f"{COMMITS} commits at once", each(range(COMMITS), commit, COMMITS))
        await timed("list bases", listed(client.bases()))
        assert not (await timed("check one family", client.check(child))).problems
        assert not (await timed("check", client.check())).problems
        await timed(f"{COMMITS} deletes of bases at once", each(bases, client.delete_base, COMMITS))
        await timed("delete", client.delete(other))
        await timed("delete half by label", client.delete_labelled({"run": "0"}))
        await timed("gc", client.gc())


asyncio.run(main(sys.argv[1], int(sys.argv[2])))
