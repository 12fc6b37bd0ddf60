"""Makes a storm's calls through the Python client.

Each line of input is a call and each line of output a reply, in JSON. Calls run at once, and a
reply names its call by `id`.
"""

import asyncio
import json
import sys
from typing import Any

import forklog


async def answer(client: forklog.AsyncClient, call: dict[str, Any]) -> object:
    match call:
        case {"sync": lease}:
            return (await client.sync(lease)).model_dump()
        case {"spawn": saved, "count": count}:
            forks = await client.spawn(forklog.models.Point(**saved), count)
            return [fork.resumed.model_dump() for fork in forks]
        case {"run": words, "in": resumed}:
            mount = forklog.models.Resumed(**resumed)
            done = await forklog.AsyncWorkspace(client, mount, None, "wait").run(*words)
            if done.returncode != 0:
                raise RuntimeError(done.stderr)
            return done.stdout.decode()
    return None


async def reply(client: forklog.AsyncClient, call: dict[str, Any]) -> None:
    try:
        outcome = {"Ok": await answer(client, call)}
    except Exception as error:
        outcome = {"Err": repr(error)}
    print(json.dumps([call["id"], outcome]), flush=True)


async def main() -> None:
    calls = asyncio.StreamReader(limit=1 << 24)
    protocol = asyncio.StreamReaderProtocol(calls)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    async with forklog.AsyncClient(timeout=120) as client, asyncio.TaskGroup() as tasks:
        async for line in calls:
            tasks.create_task(reply(client, json.loads(line)))


asyncio.run(main())
