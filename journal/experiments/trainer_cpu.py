"""The CPU that a Python trainer spends on a turn, against a server that only answers.

    PYTHONPATH=python/src python journal/experiments/trainer_cpu.py

The other two rows are the floor of aiohttp, and that of httptools on a bare connection.
"""

import asyncio
import json
import multiprocessing
import socket
import time
from collections.abc import Awaitable, Callable
from typing import Any

import aiohttp
import httptools

import forklog
from forklog.workspace import Terms

AT_ONCE, TURNS = 256, 80
OUTCOME = {"exit": 0, "cpu_seconds": 0.001, "session": "s-0-1-2", "position": 3, "processes": 0}
# It serves as the answer to `notices` too.
ANSWER = json.dumps(
    {
        "started": True,
        "stdout": {"offset": 0, "data_base64": "ZG9uZQo="},
        "stderr": {"offset": 0, "data_base64": ""},
        "outcome": OUTCOME,
        "left_behind": {"processes": [], "services": [], "files": [], "commands": 3},
        "draining": [],
        "unheard": [],
    }
).encode()


class Answering(asyncio.Protocol):
    def connection_made(self, transport: Any) -> None:
        self.transport = transport

    def data_received(self, data: bytes) -> None:
        if data.endswith(b"}"):
            head = b"HTTP/1.1 200 OK\r\ncontent-length: %d\r\n\r\n" % len(ANSWER)
            self.transport.write(head + ANSWER)


class Asking(asyncio.Protocol):
    def connection_made(self, transport: Any) -> None:
        self.transport, self.parser = transport, httptools.HttpResponseParser(self)

    def data_received(self, data: bytes) -> None:
        self.parser.feed_data(data)

    def on_body(self, body: bytes) -> None:
        self.answer.set_result(json.loads(body))

    def ask(self) -> Awaitable[object]:
        self.answer = asyncio.get_running_loop().create_future()
        self.transport.write(b"POST /v1/exec HTTP/1.1\r\ncontent-length: 2\r\n\r\n{}")
        return self.answer


async def serve(listener: socket.socket) -> None:
    loop = asyncio.get_running_loop()
    await (await loop.create_server(Answering, sock=listener, backlog=AT_ONCE)).serve_forever()


async def measure(name: str, call: Callable[[int], Awaitable[object]]) -> None:
    async def play(caller: int, turns: int) -> None:
        for _ in range(turns):
            await call(caller)

    for turns in 2, TURNS:
        began = time.process_time()
        await asyncio.gather(*(play(caller, turns) for caller in range(AT_ONCE)))
    print(f"{name}: {1e6 * (time.process_time() - began) / AT_ONCE / TURNS:.0f} us")


async def main(port: int) -> None:
    url, loop = f"http://127.0.0.1:{port}", asyncio.get_running_loop()
    async with forklog.AsyncClient(url, token="any") as client:
        mount = {"session": "s-0-1-2", "host": "h", "epoch": 1, "position": 0}
        mounts = [mount | {"lease": f"l-0-1-{n:x}-1"} for n in range(AT_ONCE)]
        workspaces = [client._workspace(it, Terms(), is_new=True) for it in mounts]
        await measure("a turn", lambda n: workspaces[n].exec("echo", "done", sync=True))
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:

        async def post(_: int) -> object:
            return json.loads(await (await session.post(f"{url}/v1/exec", data=b"{}")).read())

        await measure("aiohttp alone", post)
    links = [(await loop.create_connection(Asking, "127.0.0.1", port))[1] for _ in range(AT_ONCE)]
    await measure("httptools alone", lambda n: links[n].ask())


with socket.create_server(("127.0.0.1", 0), backlog=AT_ONCE) as listener:
    forking = multiprocessing.get_context("fork")
    forking.Process(target=lambda: asyncio.run(serve(listener)), daemon=True).start()
    asyncio.run(main(listener.getsockname()[1]))
