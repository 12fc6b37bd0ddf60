"""Times an edit and `git diff` among busy containers, as the host's share of the cores changes.

    taskset -c 0,1 python host_weight.py FORKLOG TASK.tar.zst SCRATCH

It needs root, crun, cgroup v1 and the Python client with its `dev` extra. The task is `go` of scripts/rollout-tasks.
"""

import asyncio
import os
import subprocess
import sys
import time
from pathlib import Path

import forklog

sys.path.append(str(Path(__file__).parents[2] / "python/tests"))
from images import write_image

BUSY, EDITORS = 40, 8
EDIT = "echo // >>$(git ls-files '*.go' | head -n 1); git diff --stat"
GROUP = Path(f"/sys/fs/cgroup/cpu/host-weight-{os.getpid()}")
program, task, scratch = sys.argv[1], sys.argv[2], Path(sys.argv[3])
os.environ["FORKLOG_CLUSTER"] = str(scratch / "cluster")


def run(*words: object) -> str:
    return subprocess.check_output([str(it) for it in words], text=True)


def move(pid: str) -> None:
    (GROUP / "cgroup.procs").write_text(pid)
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in children.read_text().split():
            move(child)


async def compare() -> None:
    async with forklog.AsyncClient(timeout=120) as client:
        parent = await client.create("task", sealed=True, file_system="overlay")
        leases = [it.resumed.lease for it in await client.spawn(parent, BUSY + EDITORS)]

        async def edit(lease: str, script: str) -> float:
            started = time.monotonic()
            (await client.exec(lease, "sh", "-ec", script)).check_returncode()
            return time.monotonic() - started

        await asyncio.gather(*(edit(it, EDIT) for it in leases))
        spin = "for n in 1 2; do (while :; do :; done) >/dev/null 2>&1 & done"
        await asyncio.gather(*(edit(it, spin) for it in leases[EDITORS:]))
        for _ in range(3):
            for weight, plain in [(1, 0), (27, 0), (1, 1), (27, 1)]:
                (GROUP / "cpu.shares").write_text(str(weight * 1024))
                script = f"export FORKLOG_NO_GIT_HOOK=1; {EDIT}" if plain else EDIT
                times = await asyncio.gather(*(edit(it, script) for it in leases[:EDITORS]))
                print(f"weight {weight}, hook {not plain}: worst {max(times):.2f} s", flush=True)


scratch.mkdir()
run(program, "cluster", "up", "--hosts=1", "--servers=1", "--runtime=crun")
try:
    GROUP.mkdir()
    move(run("pgrep", "-of", f"forklog host .*{scratch}/").strip())
    run("zstd", "-qd", task, "-o", scratch / "task.tar")
    config = {"Env": ["PATH=/usr/bin:/bin"], "WorkingDir": "/repo"}
    layout = write_image(scratch / "layout", [scratch / "task.tar"], config)
    run(program, "import", "--oci", layout, "--name=task", "--refresh-git-index")
    asyncio.run(compare())
finally:
    run(program, "cluster", "down", "--purge")
    GROUP.rmdir()
