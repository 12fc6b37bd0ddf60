"""Times what a trainer does all day, on the empty local cluster that the environment names.

    forklog cluster up --profile s3 --runtime runc && python scripts/time-turns.py IMAGE [CASE...]

IMAGE is an OCI layout or what `docker save` wrote, with a shell, `head` and a git repository. The
cases are `image`, `pause`, `callers`, `ceiling` and `idle`. `forklog` must be on the PATH.
"""

import asyncio
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable
from subprocess import DEVNULL

import forklog
from forklog._disposable import Container, DisposableSession

EDIT = ("sh", "-c", "head -c 4096 /dev/urandom > /edit")
LAPS = 60
# Enough turns at once to keep one Python process busy.
CEILING_LEASES, CEILING_SECONDS = 256, 10
IDLE_TRIALS, IDLE_SECONDS = 256, 30


def ask(*words: str) -> dict:
    return json.loads(subprocess.check_output(["forklog", "--json", *words]))


async def seconds_of(call: Awaitable[object]) -> float:
    began = time.monotonic()
    await call
    return time.monotonic() - began


def report(name: str, laps: list[float]) -> None:
    median, worst = 1000 * statistics.median(laps), 1000 * max(laps)
    print(f"{name}: p50 {median:.1f} ms, worst {worst:.1f} of {len(laps)}", flush=True)


def cpu_meter() -> Callable[[], dict[str, float]]:
    """The function gives the seconds of CPU that each kind of process has used since this call."""
    nodes = ask("cluster", "status")["nodes"]

    def read() -> dict[str, float]:
        used = {"trainer": time.process_time(), "server": 0.0, "host": 0.0}
        for node in nodes:
            if (kind := node["name"].partition("-")[0]) in used:
                # This is how Linux numbers the CPU clock of a process.
                used[kind] += time.clock_gettime((~node["pid"] << 3) | 2)
        return used

    before = read()
    return lambda: {kind: now - before[kind] for kind, now in read().items()}


async def image(client: forklog.AsyncClient, _: str) -> None:
    for refreshes in False, True:
        gets, began = ask("cluster", "stats")["store"]["gets"], time.monotonic()
        base = await client.import_image(sys.argv[1], refresh_git_index=refreshes, share=False)
        took, gets = time.monotonic() - began, ask("cluster", "stats")["store"]["gets"] - gets
        print(f"import, {refreshes=}: {took:.2f} s, {gets} GETs", flush=True)
    with tempfile.TemporaryDirectory() as scratch:
        cpu, took = time.process_time(), await seconds_of(client.export(base, f"{scratch}/out"))
        print(f"export: {took:.2f} s, {time.process_time() - cpu:.2f} s of CPU", flush=True)


async def pause(client: forklog.AsyncClient, base: str) -> None:
    for sealed in False, True:
        session, laps = await client.create(base, sealed=sealed), dict[str, list[float]]()
        for lap in range(2 * LAPS):
            workspace = await client.resume(session, host="any")
            if has_container := bool(lap % 2):
                await workspace.exec(*EDIT)
            else:
                await workspace.write_file("/edit", str(lap))
            name = f"pause with unsaved writes, {sealed=}, {has_container=}"
            laps.setdefault(name, []).append(await seconds_of(workspace.pause()))
        for name, times in laps.items():
            report(name, times)


async def callers(client: forklog.AsyncClient, base: str) -> None:
    async def command_line(lease: str) -> None:
        words = ["forklog", "exec", "--sync", lease, "--", *EDIT]
        subprocess.run(words, check=True, stdin=DEVNULL, stderr=DEVNULL)

    for sealed in False, True:
        session, python, own = await client.create(base, sealed=sealed), [], []
        async with await client.resume(session, host="any") as workspace:
            await workspace.exec(*EDIT, sync=True)
            for _ in range(3 * LAPS):
                python.append(await seconds_of(workspace.exec(*EDIT, sync=True)))
                await asyncio.sleep(0.02)
                own.append(await seconds_of(command_line(workspace.lease)))
                await asyncio.sleep(0.02)
        report(f"a turn from Python, {sealed=}", python)
        report(f"a turn from the command line, {sealed=}", own)


async def ceiling(client: forklog.AsyncClient, base: str) -> None:
    async def play(workspace: forklog.AsyncWorkspace) -> int:
        count = 0
        while time.monotonic() < began + CEILING_SECONDS:
            done = await workspace.exec("/bin/echo", str(count), sync=True)
            assert done.stdout == b"%d\n" % count and done.checkpoint, done
            count += 1
        return count

    parents = [await client.create(base) for _ in range(CEILING_LEASES // 16)]
    workspaces = [it for parent in parents for it in await client.spawn(parent, 16)]
    await asyncio.gather(*(it.exec("/bin/echo") for it in workspaces))
    used, began = cpu_meter(), time.monotonic()
    turns = sum(await asyncio.gather(*map(play, workspaces)))
    costs = ", ".join(f"{kind} {1000 * it / turns:.3f}" for kind, it in used().items())
    print(f"{turns / (time.monotonic() - began):.0f} turns/s; ms of CPU each: {costs}", flush=True)
    await asyncio.gather(*(it.pause() for it in workspaces))


async def idle(_: forklog.AsyncClient, base: str) -> None:
    async def watch(name: str) -> None:
        await asyncio.sleep(3)
        used = cpu_meter()
        await asyncio.sleep(IDLE_SECONDS)
        shares = (f"{kind} {100 * it / IDLE_SECONDS:.2f}" for kind, it in used().items())
        print(f"{name}, % of a core: {', '.join(shares)}", flush=True)

    await watch("no trials")
    for entrypoint in None, ["env"]:
        wanted, trials = Container(base, entrypoint=entrypoint), list[DisposableSession]()
        while len(trials) < IDLE_TRIALS:
            trials += await asyncio.gather(
                *(DisposableSession.start(wanted, {}) for _ in range(16))
            )
        await watch(f"{len(trials)} idle trials, {entrypoint=}")
        await asyncio.gather(*(it.end() for it in trials))


async def main(cases: list[str]) -> None:
    async with forklog.AsyncClient(timeout=120) as client:
        base = await client.import_image(sys.argv[1])
        for case in cases or ["image", "pause", "callers", "ceiling", "idle"]:
            await globals()[case](client, base)


asyncio.run(main(sys.argv[2:]))
