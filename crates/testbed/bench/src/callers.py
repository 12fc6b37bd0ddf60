"""The Python side of `turn` and `transfer`. Its argument is JSON: a function's name and arguments."""

import asyncio
import json
import sys
import time

import forklog


async def turns(
    client: forklog.AsyncClient, schedules: list[tuple[str, list[float]]], words: list[str]
) -> tuple[list[float], float]:
    """Gives the seconds from when each turn was due until it was done, and the ms of CPU for one."""
    took = list[float]()

    async def turn(lease: str, number: int) -> None:
        command = (it.replace("NUMBER", str(number)) for it in words)
        done = await client.exec(lease, *command, cwd="/", sync=True)
        assert (done.returncode, done.stdout) == (0, b"done\n") and done.checkpoint, done

    async def play(lease: str, schedule: list[float]) -> None:
        for number, due in enumerate(schedule, 1):
            await asyncio.sleep(start + due - time.monotonic())
            await turn(lease, number)
            took.append(time.monotonic() - start - due)

    await asyncio.gather(*(turn(lease, 0) for lease, _ in schedules))
    start, cpu = time.monotonic(), time.process_time()
    await asyncio.gather(*(play(*it) for it in schedules))
    return took, 1000 * (time.process_time() - cpu) / len(took)


async def transfer(
    client: forklog.AsyncClient, way: str, lease: str, here: str, there: str, words: list[str]
) -> float:
    """Gives the seconds that it took."""
    with open(here, "rb" if way in ("put", "input") else "wb") as file:
        data = file.read() if way == "input" else b""
        began = time.monotonic()
        if way == "put":
            await client.put(lease, here, there)
        elif way == "get":
            await client.get(lease, there, here)
        else:
            done = await client.exec(
                lease, *words, cwd="/", stdin=data, on_output=lambda _, part: file.write(part)
            )
            done.check_returncode()
        return time.monotonic() - began


async def main(name: str, *arguments: object) -> None:
    async with forklog.AsyncClient(timeout=120) as client:
        print(json.dumps(await globals()[name](client, *arguments)))


asyncio.run(main(*json.loads(sys.argv[1])))
