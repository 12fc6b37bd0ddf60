"""Splits a storm's time to ready, its CPU and its memory into parts, on any release. Run it as root.

ready_parts.py FORKLOG TASK.tar.zst DIR SIDE...

It needs that release's Python client, runc and cgroups of version 1. The task is `python` of
scripts/rollout-tasks. The cluster gets cgroups of its own on the cores in CORES, so the figures of CPU and
memory hold on a busy machine.

A side is words joined by `+`. `overlay` and `fuse` seal the sessions, which are otherwise open. `sync` saves
with each command, `idle` runs `true` in place of `git status`, `rest` waits for the spares first, and
`whole` goes on with the episode. `cold` first wipes all hosts, of which the first then runs the parents.
`trace`, `nofill`, `latefill` and `nohold` are for cold-overlay-switches.patch.

HOSTS, PARENTS and FORKS size the storm, and FLAGS go to `cluster up`. With BRIEF_PARENT a parent runs no Python.
"""

import asyncio
import json
import os
import subprocess
import sys
import time
from pathlib import Path
from statistics import median
from typing import Any

import forklog

sys.path.append(str(Path(__file__).parents[2] / "python/tests"))

program, task, top, *sides = sys.argv[1:]
TOP, HOSTS = Path(top), int(os.environ.get("HOSTS", 3))
PARENTS, FORKS = int(os.environ.get("PARENTS", 2)), int(os.environ.get("FORKS", 16))
FLAGS = os.environ.get("FLAGS", "").split()
EPISODE = [
    "git grep -c -F -e timeout",
    "sh /task/load",
    "sh /task/test $((N % 4))",
    "echo '#' >> django/urls/base.py; seq $N 2000 > notes; git diff --stat",
]
PARENT = "git status; " + "sh /task/load; sh /task/test 1; " * ("BRIEF_PARENT" not in os.environ)
PARENT += "echo '#' >> django/shortcuts.py; git diff --stat"
os.environ |= {"FORKLOG_CLUSTER": f"{TOP}/cluster", "SWITCHES": f"{TOP}/switches"}
OWN = dict(line.split(":")[1:] for line in Path("/proc/self/cgroup").read_text().split())
GROUPS = {it: Path(f"/sys/fs/cgroup/{it}{OWN[it]}/parts-{os.getpid()}") for it in ("cpu", "cpuacct", "cpuset", "memory")}


def run(*words: object) -> str:
    return subprocess.check_output([*map(str, words)], text=True)


def memory(group: Path) -> dict[str, int]:
    rows = dict(map(str.split, (group / "memory.stat").read_text().splitlines()))
    kernel = int((group / "memory.kmem.usage_in_bytes").read_text())
    return {"anon": int(rows["total_rss"]), "cache": int(rows["total_cache"]), "kernel": kernel}


def usage() -> dict[str, int]:
    inner = [memory(it) for it in GROUPS["memory"].iterdir() if it.is_dir()]
    parts = {f"inner_{name}": sum(it[name] for it in inner) for name in ("anon", "cache", "kernel")}
    return {"cpu": int((GROUPS["cpuacct"] / "cpuacct.usage").read_text()), **memory(GROUPS["memory"]), **parts}


async def storm(side: str) -> None:
    words = side.split("+")
    (TOP / "switches").write_text(" ".join(words))
    if "cold" in words:
        for host in range(HOSTS):
            run(program, "cluster", "restart", f"host-{host}", "--wipe")
        await asyncio.sleep(2.5)
    kinds: list[Any] = [{"sealed": True, "file_system": it} for it in ("overlay", "fuse") if it in words]
    options: Any = {"sync": True} if "sync" in words else {}
    async with forklog.AsyncClient(timeout=300) as client:

        async def step(lease: Any, *command: str) -> Any:
            done = await client.exec(lease, *command, **options)
            assert done.returncode == 0, done
            return done

        async def raise_parent(number: int) -> Any:
            session = await client.create("task", **(kinds or [{}])[0])
            parent = await client.resume(session, host=f"host-{0 if 'cold' in words else number % HOSTS}")
            assert (await client.exec(parent.lease, "sh", "-ec", PARENT)).returncode == 0
            return parent

        async def play(fork: Any, number: int) -> dict[str, Any]:
            spawned = time.monotonic() - start
            done = await step(fork.lease, *(["true"] if "idle" in words else ["git", "status", "--porcelain"]))
            times = {"spawn": spawned, "ready": time.monotonic() - start, "host": fork.resumed.host}
            times["saved"] = "sync" in words and done.checkpoint.position != fork.resumed.position
            for script in EPISODE * ("whole" in words):
                await step(fork.lease, "sh", "-ec", f"N={number}; {script}")
            return times | {"all": time.monotonic() - start}

        async def family(parent: Any) -> list[dict[str, Any]]:
            forks = await client.spawn(parent.session, FORKS)
            leases.extend(it.lease for it in forks)
            return await asyncio.gather(*map(play, forks, range(FORKS)))

        parents = await asyncio.gather(*map(raise_parent, range(PARENTS)))
        leases = [it.lease for it in parents]
        await asyncio.sleep(4 * ("rest" in words))
        before, start = usage(), time.monotonic()
        if "trace" in words:
            print("start", time.time())
        times = [it for some in await asyncio.gather(*map(family, parents)) for it in some]
        after = usage()
        line: dict[str, Any] = {name: round(1000 * median(it[name] for it in times)) for name in ("spawn", "ready", "all")}
        line["worst"] = round(1000 * max(it["ready"] for it in times))
        line["saved"] = sum(it["saved"] for it in times)
        for host in sorted({it["host"] for it in times}):
            own = [it["ready"] for it in times if it["host"] == host]
            line[host] = [len(own), round(1000 * median(own))]
        line |= {name: round((after[name] - before[name]) / 1e6 / len(times), 1) for name in before}
        print(side, json.dumps(line).replace('"', ""), flush=True)
        await asyncio.gather(*map(client.pause, leases))


for group in GROUPS.values():
    group.mkdir()
(GROUPS["cpuset"] / "cpuset.cpus").write_text(os.environ.get("CORES", "0-7"))
(GROUPS["cpuset"] / "cpuset.mems").write_text("0")
(GROUPS["cpu"] / "cpu.shares").write_text(os.environ.get("SHARES", "1024"))
(GROUPS["memory"] / "memory.limit_in_bytes").write_text(str(16 << 30))
for group in GROUPS.values():
    (group / "cgroup.procs").write_text("0")
is_new = not (TOP / "cluster").exists()
TOP.mkdir(exist_ok=True)
try:
    run(program, "cluster", "up", f"--hosts={HOSTS}", "--servers=1", "--runtime=runc", "--profile=s3", *FLAGS)
    if is_new:
        layout = Path(task).with_suffix(".layout")
        if not layout.exists():
            from images import write_image

            run("zstd", "-qd", task, "-o", TOP / "t.tar")
            write_image(layout, [TOP / "t.tar"], {"Env": ["PATH=/usr/sbin:/usr/bin:/bin"], "WorkingDir": "/repo"})
            (TOP / "t.tar").unlink()
        run(program, "import", "--oci", layout, "--name=task", "--refresh-git-index")
    for side in sides:
        asyncio.run(storm(side))
finally:
    run(program, "cluster", "down")
    time.sleep(1)
    for group in GROUPS.values():
        (group.parent / "cgroup.procs").write_text("0")
        group.rmdir()
