"""One of the processes that drive a fleet through rollout steps. It checks and records each call."""

import argparse
import asyncio
import contextlib
import gc
import gzip
import hashlib
import json
import random
import sys
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any, TypeVar

import forklog
import tasks

T = TypeVar("T")
WIDTH, WINNERS = 16, 2
TURN_SECONDS = 20
STARTS_AT_ONCE = 48


@dataclass
class Held:
    session: str
    lease: str = ""
    host: str = ""
    turn: int = 0


class WrongAnswer(Exception):
    pass


def expect(seen: object, *allowed: object) -> None:
    if seen not in allowed:
        raise WrongAnswer(f"{seen!r:.200}, and not one of {allowed!r:.200}")


class Barrier:
    """Lets all trainers begin a phase in the same instant. The first one listens for the others."""

    def __init__(self, address: str, count: int) -> None:
        self.host, _, self.port = address.rpartition(":")
        self.arrivals = asyncio.Barrier(count)

    async def serve(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(asyncio.CancelledError):
            while await reader.readline():
                await self.arrivals.wait()
                writer.write(b"\n")

    async def join(self, is_first: bool) -> None:
        if is_first:
            self.server = await asyncio.start_server(self.serve, self.host, self.port)
        async with asyncio.timeout(120):
            while True:
                with contextlib.suppress(OSError):
                    self.link = await asyncio.open_connection(self.host, self.port)
                    return
                await asyncio.sleep(0.2)

    async def wait(self) -> None:
        self.link[1].write(b"\n")
        await self.link[0].readexactly(1)


class Trainer:
    def __init__(self, args: argparse.Namespace, client: forklog.AsyncClient) -> None:
        self.args, self.client = args, client
        self.draw = random.Random(f"{args.seed} {args.index} {args.phases}")
        self.live: list[Held] = []
        self.rows: list[list[object]] = []
        self.errors = Counter[str]()
        self.phase = ""

    async def timed(self, name: str, host: str, call: Awaitable[T]) -> T:
        row: list[object] = [self.phase, name, host, round(time.time(), 3)]
        outcome = "ok"
        try:
            return await call
        except BaseException as error:
            outcome = type(error).__name__
            self.errors[f"{self.phase} {name} {outcome}: {error}"[:400]] += 1
            raise
        finally:
            self.rows.append([*row, round(time.time(), 3), outcome])

    async def run(
        self,
        name: str,
        held: Held,
        line: str,
        *outputs: str,
        sync: bool = True,
        stdin: bytes = b"",
    ) -> None:
        async def checked() -> None:
            done = await self.client.exec(
                held.lease, "sh", "-c", line, sync=sync, stdin=stdin
            )
            seen = (done.returncode, done.stdout.decode(), done.stderr)
            expect(seen, *((0, it, b"") for it in outputs or [""]))

        await self.timed(name, held.host, checked())

    async def resume(self, name: str, held: Held, takeover: bool = False) -> Held:
        call = self.client.resume(
            held.session, host="any", takeover=takeover, wait=True
        )
        mount = await self.timed(name, "", call)
        held.lease, held.host = mount.lease, mount.host
        return held

    async def each(
        self, work: Callable[[T], Awaitable[object]], items: Iterable[T]
    ) -> None:
        """A failed call is in the record, and ends only its own piece of work."""
        for result in await asyncio.gather(*map(work, items), return_exceptions=True):
            is_recorded = isinstance(result, forklog.ForklogError | WrongAnswer)
            if isinstance(result, BaseException) and not is_recorded:
                raise result

    async def import_tasks(self) -> None:
        async def add(task: Path) -> None:
            name = f"task-{task.name}"
            await self.client.import_image(
                task / "oci", name=name, refresh_git_index=True, key=name
            )

        if self.args.index == 0:
            await asyncio.gather(*map(add, self.args.tasks.iterdir()))

    async def start(self) -> None:
        ranks = range(len(list(self.args.tasks.iterdir())))
        turns = asyncio.Semaphore(STARTS_AT_ONCE)
        options = dict(it.split("=") for it in self.args.option)

        async def start_one(task: int) -> None:
            async with turns:
                create = self.client.create(
                    f"task-{task}", sealed=True, network="none", **options
                )
                held = await self.resume(
                    "resume", Held(await self.timed("create", "", create))
                )
                await self.run("status", held, tasks.STATUS, sync=False)
                self.live.append(held)

        popularity = [1 / (rank + 1) for rank in ranks]
        await self.each(
            start_one, self.draw.choices(ranks, popularity, k=self.args.residents)
        )

    async def fork(self, parent: Held) -> list[Held]:
        await self.run(
            "parent", parent, tasks.PARENT_EDIT.format(name=parent.session), sync=False
        )
        forks = await self.timed(
            "spawn", parent.host, self.client.spawn(parent.lease, WIDTH)
        )
        return [Held(it.session, it.lease, it.host, parent.turn) for it in forks]

    async def ready(self, child: Held) -> None:
        await self.run("ready", child, tasks.STATUS, tasks.STATUS_OUTPUT, sync=False)

    async def step(self, parent: Held) -> None:
        edits: dict[str, bytes] = {}

        async def play(child: Held) -> None:
            name, edit = child.session, self.draw.randbytes(4096)
            await self.ready(child)
            await self.run("search", child, tasks.SEARCH, tasks.SEARCH_OUTPUT)
            await self.run("edit", child, tasks.EDIT.format(name=name), stdin=edit)
            digest = f"{hashlib.md5(edit).hexdigest()}  -\n"
            await self.run("check", child, tasks.CHECK.format(name=name), digest)
            await self.timed("pause", child.host, self.client.pause(child.lease))
            edits[name] = edit

        async def merge(winners: list[str]) -> None:
            await self.client.pause(parent.lease)
            merged = await self.client.merge_many(
                winners, parent.session, preset="code"
            )
            expect(merged.applied, True)

        async def read_back(name: str) -> None:
            expect(
                await self.client.read(parent.session, f"repo/src/{name}.txt"),
                edits[name],
            )

        await self.each(play, await self.fork(parent))
        winners = self.draw.sample(list(edits), min(WINNERS, len(edits)))
        await self.timed("merge", parent.host, merge(winners))
        await self.each(lambda it: self.timed("read", "", read_back(it)), winners)
        self.live.append(await self.resume("go on", parent))

    async def storm(self, parent: Held) -> None:
        children = await self.fork(parent)
        await self.each(self.ready, children)
        self.live += [parent, *children]

    async def take_turns(self, held: Held, ended: asyncio.Event) -> None:
        due = time.monotonic() + self.draw.uniform(0, TURN_SECONDS)
        while True:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(ended.wait(), max(due - time.monotonic(), 1e-3))
                return
            due += TURN_SECONDS
            await self.take_turn(held)

    async def take_turn(self, held: Held) -> None:
        line = tasks.TURN.format(
            size=self.draw.randint(1000, 10_000), number=held.turn + 1
        )
        try:
            await self.run("turn", held, line, f"{held.turn}\n")
        except (forklog.Fenced, forklog.Interrupted):
            await self.resume("takeover", held, takeover=True)
            # The turn that was cut short may have been saved.
            await self.run("again", held, line, f"{held.turn}\n", f"{held.turn + 1}\n")
        held.turn += 1

    async def beside_turns(self, work: Awaitable[object], barrier: Barrier) -> None:
        ended = asyncio.Event()
        residents = list(self.live)
        turns = asyncio.create_task(
            self.each(lambda it: self.take_turns(it, ended), residents)
        )
        await work
        await barrier.wait()
        ended.set()
        await turns

    async def play(self, phase: str, barrier: Barrier) -> None:
        kind, _, seconds = phase.partition(":")
        if kind == "import":
            await self.import_tasks()
        elif kind == "start":
            await self.start()
        elif kind == "turns":
            await self.beside_turns(asyncio.sleep(float(seconds)), barrier)
        else:
            parents = [self.live.pop(0) for _ in range(self.args.parents)]
            work = {"step": self.step, "storm": self.storm}[kind]
            await self.beside_turns(self.each(work, parents), barrier)


async def main(args: argparse.Namespace) -> int:
    # A full collection among this many tasks would show in the calls' times.
    gc.set_threshold(50_000, 50, 100)
    barrier = Barrier(args.barrier, args.count)
    await barrier.join(is_first=args.index == 0)
    async with forklog.AsyncClient(timeout=args.timeout) as client:
        trainer = Trainer(args, client)
        if args.state.exists():
            trainer.live = [Held(**it) for it in json.loads(args.state.read_text())]
        for phase in args.phases.split(","):
            await barrier.wait()
            trainer.phase, began = f"{phase}@{args.label}", time.time()
            try:
                await trainer.play(phase, barrier)
                await barrier.wait()
            finally:
                args.state.write_text(json.dumps([asdict(it) for it in trainer.live]))
                record: dict[str, Any] = {
                    "calls": trainer.rows,
                    "errors": trainer.errors,
                }
                file = args.out / f"calls-{args.label}-{args.index}.json.gz"
                file.write_bytes(gzip.compress(json.dumps(record).encode(), 3))
            if args.index == 0:
                print(f"{phase} took {time.time() - began:.1f} s", flush=True)
        await barrier.wait()
    return 1 if trainer.errors else 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "phases", help="of import, start, step, storm and turns:SECONDS, by commas"
    )
    parser.add_argument(
        "--label", required=True, help="tells this run's records from others'"
    )
    parser.add_argument("--index", type=int, required=True)
    parser.add_argument(
        "--count", type=int, required=True, help="how many trainers there are"
    )
    parser.add_argument(
        "--barrier", required=True, help="HOST:PORT at which trainer 0 listens"
    )
    parser.add_argument(
        "--tasks", type=Path, required=True, help="what tasks.py has filled"
    )
    parser.add_argument(
        "--residents", type=int, required=True, help="sessions that `start` makes"
    )
    parser.add_argument(
        "--parents", type=int, required=True, help="how many of them fork"
    )
    parser.add_argument(
        "--option", action="append", default=[], help="NAME=VALUE for `create`"
    )
    parser.add_argument(
        "--state", type=Path, required=True, help="keeps leases for the next run"
    )
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--timeout", type=float, default=120)
    sys.exit(asyncio.run(main(parser.parse_args())))
