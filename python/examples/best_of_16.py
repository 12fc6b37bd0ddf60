"""A best-of-16 search. Run it after `forklog cluster up --hosts 4`.

A small project has a failing test. Sixteen candidate fixes are tried at once, each in its own fork,
across the hosts. One is preempted, and carries on elsewhere from its last checkpoint. The best is
merged into the parent.

The hosts must be on this machine. A trainer would start a sandbox on each fork's host instead, set
up as `forklog enter --spec` says.
"""

import asyncio
import itertools
import re
import socket
import sys
import tempfile
from pathlib import Path

import forklog

MEDIAN = """\
def median(values):
    ordered = {ordered}
    middle = len(ordered) // 2
    if len(ordered) % 2:
        return ordered[middle]
    return {even}
"""

TESTS = """\
import unittest
from stats import median

class Median(unittest.TestCase):
    def test_odd(self): self.assertEqual(median([1, 2, 9]), 2)
    def test_even(self): self.assertEqual(median([1, 2, 3, 9]), 2.5)
    def test_unsorted(self): self.assertEqual(median([9, 1, 2]), 2)
    def test_repeats(self): self.assertEqual(median([1, 1, 1, 5, 9]), 1)
    def test_text_order(self): self.assertEqual(median([10, 9, 100]), 10)
"""

ORDERINGS = ["list(values)", "sorted(set(values))", "sorted(values)", "sorted(values, key=str)"]
EVEN_CASES = [
    "ordered[middle]",
    "(ordered[middle - 1] + ordered[middle]) // 2",
    "(ordered[middle - 1] + ordered[middle]) / 2",
    "sum(ordered) / len(ordered)",
]
CANDIDATES = [MEDIAN.format(ordered=o, even=e) for o, e in itertools.product(ORDERINGS, EVEN_CASES)]
PREEMPTED = 10


async def failures(workspace: forklog.AsyncWorkspace) -> int:
    """Runs the project's tests, which see their own workspace at /workspace, and no other."""
    report = (await workspace.run("python3", "-m", "unittest", time_limit=600)).stderr.decode()
    if "Ran 5 tests" not in report:
        raise RuntimeError(f"the tests did not run:\n{report}")
    return len(re.findall("^(FAIL|ERROR): ", report, re.MULTILINE))


async def attempt(
    client: forklog.AsyncClient, forks: forklog.AsyncWorkspaces, index: int, hosts: list[str]
) -> int:
    fork = forks[index]
    await fork.run("tee", "stats.py", stdin=CANDIDATES[index].encode())
    checkpoint = await fork.sync()
    if index == PREEMPTED:
        await client.pause(fork.lease)  # As a drain of its host would.
    try:
        return await failures(fork)
    except forklog.Fenced:
        # The tests have no result, and part of what they wrote may have been saved.
        lost, elsewhere = fork, hosts[hosts.index(fork.host) - 1]
        fork = await forks.roll_back(index, checkpoint, host=elsewhere)
        print(f"candidate {index} was preempted on {lost.host}, and carries on at {fork.host}")
        return await failures(fork)


async def search(client: forklog.AsyncClient, project: Path) -> None:
    # This process runs the tests itself, so it needs the mounts on its own machine.
    usable = [host for host in await client.hosts() if host.live and not host.draining]
    hosts = [host.name for host in usable if host.machine == socket.gethostname()]
    if not hosts:
        sys.exit("this needs a host on this machine: forklog cluster up --hosts 4")
    base = await client.import_dir(project)
    parent = await client.create(base, labels={"task": "median"})

    async with await client.resume(parent) as workspace:
        print(f"{parent} starts with {await failures(workspace)} failing tests")
        forks = await client.spawn(workspace.lease, len(CANDIDATES), hosts=hosts)  # It saves first.

    async with forks, asyncio.TaskGroup() as group:
        attempts = [
            group.create_task(attempt(client, forks, it, hosts)) for it in range(len(forks))
        ]
    scores = [it.result() for it in attempts]
    for index, (fork, score) in enumerate(zip(forks, scores, strict=True)):
        print(f"candidate {index:2} in {fork.session} on {fork.host}: {score} failing")

    best = scores.index(min(scores))
    merged = await client.merge(forks[best].session, into=parent, exclude=["__pycache__/"])
    if merged.conflicts:
        sys.exit(f"the merge was refused: {merged.conflicts}")
    print(f"merged candidate {best}:")
    async for change in client.diff(parent, since=forks.parent, patch=True):
        print(change.patch)
    async with await client.resume(parent) as workspace:
        print(f"{parent} ends with {await failures(workspace)} failing tests")
    family = (await client.graph(parent)).sessions
    await asyncio.gather(*(client.delete(it.session) for it in family if it.session != parent))


async def main(project: Path) -> None:
    async with forklog.AsyncClient() as client:
        await search(client, project)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "stats.py").write_text(CANDIDATES[0])
        Path(directory, "test_stats.py").write_text(TESTS)
        asyncio.run(main(Path(directory)))
