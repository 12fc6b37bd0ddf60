"""Makes a benchmark's calls through the Python client.

Each line of input is a call and each line of output a reply, in JSON. Calls run at once, and a
reply names its call by `id`.
"""

import asyncio
import json
import sys
from typing import Any

import forklog


def printed(done: forklog.CompletedCommand) -> str:
    if done.returncode != 0:
        raise RuntimeError(f"exit {done.returncode}: {done.stderr!r}")
    return done.stdout.decode(errors="replace")


async def answer(client: forklog.AsyncClient, call: dict[str, Any]) -> object:
    match call:
        case {"sync": lease}:
            return (await client.sync(lease)).model_dump()
        case {"spawn": at, "count": count}:
            forks = await client.spawn(at, count)
            return [fork.resumed.model_dump(exclude_none=True) for fork in forks]
        case {"run": words, "in": resumed}:
            mount = forklog.models.Resumed(**resumed)
            return printed(await forklog.AsyncWorkspace(client, mount, None, "wait").run(*words))
        case {"exec": words, "lease": lease, "then": "sync"}:
            done = await client.exec(lease, *words, sync=True)
            return [printed(done), done.checkpoint and done.checkpoint.model_dump()]
        case {"exec": words, "lease": lease}:
            return printed(await client.exec(lease, *words))
        case {"merge": source, "into": target}:
            merged = await client.merge(source, target, preset="code")
            return [conflict.path for conflict in merged.conflicts]
    return None


async def reply(client: forklog.AsyncClient, call: dict[str, Any]) -> None:
    try:
        outcome = {"Ok": await answer(client, call)}
    except Exception as error:
        outcome = {"Err": {"kind": getattr(error, "kind", "internal"), "message": repr(error)}}
    print(json.dumps([call["id"], outcome]), flush=True)


async def main() -> None:
    calls = asyncio.StreamReader(limit=1 << 24)
    protocol = asyncio.StreamReaderProtocol(calls)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    async with forklog.AsyncClient(timeout=120) as client, asyncio.TaskGroup() as tasks:
        async for line in calls:
            tasks.create_task(reply(client, json.loads(line)))


asyncio.run(main())
