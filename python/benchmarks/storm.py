"""Times a small storm through the SDK, in turns with the Rust client that `bench storm` uses.

Every parent is synced and spawned 16 ways at once, and each child runs `git status`. Both sides
use the cluster in FORKLOG_CLUSTER, whose hosts must be on this machine:

    cargo build -p forklog-client --example storm
    python python/benchmarks/storm.py REPOSITORY target/debug/examples/storm
"""

import argparse
import asyncio
import json
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import forklog

FORKS = 16


async def through_sdk(leases: list[str]) -> list[tuple[float, float]]:
    """The seconds until each child is mounted, and until it is ready."""
    loop = asyncio.get_running_loop()

    def status(fork: forklog.AsyncWorkspace) -> float:
        subprocess.check_output(["git", "-C", fork.path, "status", "--porcelain"])
        return time.monotonic() - started

    async def family(lease: str) -> list[tuple[float, float]]:
        forks = await client.spawn(await client.sync(lease), FORKS)
        mounted = time.monotonic() - started
        ready = await asyncio.gather(*(loop.run_in_executor(threads, status, it) for it in forks))
        return [(mounted, seconds) for seconds in ready]

    async with forklog.AsyncClient() as client:
        with ThreadPoolExecutor(len(leases) * FORKS) as threads:
            # Starting a thread blocks the loop, which is no cost of the SDK's.
            list(threads.map(time.sleep, [0.5] * len(leases) * FORKS))
            await client.status()
            started = time.monotonic()
            families = await asyncio.gather(*map(family, leases))
    return [child for children in families for child in children]


async def through_rust(program: str, leases: list[str]) -> list[tuple[float, float]]:
    output = await asyncio.to_thread(subprocess.check_output, [program, *leases])
    return [(mounted, ready) for mounted, ready in json.loads(output)]


def p99(times: tuple[float, ...]) -> float:
    return statistics.quantiles(times, n=100, method="inclusive")[-1]


def one_storm(client: forklog.Client, base: str, parents: int, rust: str | None) -> list[float]:
    """The 99th percentiles of the times to be mounted and to be ready."""
    mounts = [client.resume(client.create(base)) for _ in range(parents)]
    for mount in mounts:
        subprocess.check_output(["git", "-C", mount.path, "status"])
        (mount.path / "changed").write_text(mount.session)
    leases = [mount.lease for mount in mounts]
    children = asyncio.run(through_rust(rust, leases) if rust else through_sdk(leases))

    def end(info: forklog.models.SessionInfo) -> None:
        if info.holder:
            client.pause(info.holder.lease)
        client.delete(info.session)

    with ThreadPoolExecutor(64) as threads:
        list(threads.map(end, [it for one in mounts for it in client.graph(one.session).sessions]))
    return [p99(times) for times in zip(*children, strict=True)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("repository")
    parser.add_argument("rust")
    parser.add_argument("--parents", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=15)
    args = parser.parse_args()
    figures: dict[str, list[list[float]]] = {"sdk": [], "rust": []}
    with forklog.Client() as client:
        base = client.import_dir(args.repository)
        one_storm(client, base, args.parents, None)  # Warms the hosts.
        for number in range(args.rounds):
            for side in sorted(figures, reverse=number % 2 == 0):
                rust = args.rust if side == "rust" else None
                figures[side].append(one_storm(client, base, args.parents, rust))
                print(side, figures[side][-1], file=sys.stderr)
    for side, rounds in figures.items():
        for stage, p99s in zip(["mounted", "ready"], zip(*rounds, strict=True), strict=True):
            spread = f"{1000 * min(p99s):.0f} to {1000 * max(p99s):.0f}"
            print(
                f"{side:4} p99 {stage:7} median {1000 * statistics.median(p99s):.0f} ms ({spread})"
            )


if __name__ == "__main__":
    main()
