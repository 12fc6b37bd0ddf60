"""Times storms of containers with the small task of scripts/fleet, and counts their CPU. Run it as root.

The cluster runs in a cgroup of version 2, whose CPU is counted. That leaves out the caller and the kernel's
own threads, and also other programs, so the counts bear a busy machine. `--whole` counts everything instead,
as it must for runc, whose containers leave that cgroup.
"""

import argparse
import asyncio
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from statistics import quantiles

import forklog

sys.path.append(str(Path(__file__).parents[2] / "scripts/fleet"))
import tasks

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("program")
parser.add_argument("--runtime", default="crun")
parser.add_argument("--file-system", default="fuse")
parser.add_argument("--hosts", type=int, default=4)
parser.add_argument("--each", type=int, default=27, help="children for each host")
parser.add_argument("--rounds", type=int, default=3, help="after the one that warms the caches")
parser.add_argument("--calm", type=float, default=2, help="seconds between two storms")
parser.add_argument("--cores", default=f"0-{os.cpu_count() - 1}")
parser.add_argument("--host-arg", action="append", default=[])
parser.add_argument("--profile", help="a file for perf, which needs the hybrid layout of cgroups")
parser.add_argument("--whole", action="store_true")
args = parser.parse_args()
top = Path(tempfile.mkdtemp(prefix="storm-"))
unified = Path("/sys/fs/cgroup/unified")
group = (unified if unified.exists() else unified.parent) / top.name
os.environ["FORKLOG_CLUSTER"] = str(top / "cluster")


def cpu_seconds() -> float:
    if args.whole:
        ticks = Path("/proc/stat").read_text().split()[1:8]
        return sum(int(ticks[n]) for n in (0, 1, 2, 5, 6)) / 100
    return int((group / "cpu.stat").read_text().split()[1]) / 1e6


def spread(times: list[float]) -> str:
    cuts = quantiles(times, n=100, method="inclusive")
    return f"{cuts[49]:.3f} {cuts[98]:.3f}"


async def storm(client: forklog.AsyncClient, parent: str) -> str:
    async def ready(child: forklog.AsyncWorkspace) -> float:
        done = await client.exec(child.lease, "sh", "-c", tasks.STATUS)
        assert (done.returncode, done.stdout.decode()) == (0, tasks.STATUS_OUTPUT), done
        return time.monotonic() - start

    async def pause(child: forklog.AsyncWorkspace) -> float:
        await client.pause(child.lease)
        return time.monotonic() - start

    async def fork(host: int) -> tuple[list[forklog.AsyncWorkspace], list[float]]:
        forks = await client.spawn(parent, args.each, hosts=[f"host-{host}"])
        spawned.append(time.monotonic() - start)
        return list(forks), await asyncio.gather(*map(ready, forks))

    spawned, cpu, start = list[float](), [cpu_seconds()], time.monotonic()
    families = await asyncio.gather(*map(fork, range(args.hosts)))
    cpu.append(cpu_seconds())
    children = [child for forks, _ in families for child in forks]
    start = time.monotonic()
    paused = await asyncio.gather(*map(pause, children))
    await asyncio.sleep(args.calm)
    cpu.append(cpu_seconds())
    to_ready, in_all = (f"{(it - cpu[0]) * 1e3 / len(children):.1f}" for it in cpu[1:])
    readies = spread([it for _, times in families for it in times])
    return f"spawn {max(spawned):.3f} ready {readies} pause {spread(paused)} cpu {to_ready} {in_all}"


async def main() -> None:
    client = forklog.AsyncClient(timeout=120)
    await client.import_image(top / "oci", name="task", refresh_git_index=True)
    parent = await client.create("task", sealed=True, file_system=args.file_system)
    first = await client.resume(parent, host="any")
    await client.exec(first.lease, "sh", "-c", tasks.PARENT_EDIT.format(name="parent"))
    await client.exec(first.lease, "sh", "-c", tasks.STATUS)
    await client.pause(first.lease)
    print("first:", await storm(client, parent), flush=True)
    record = ["perf", "record", "-qag", "-F1999", "-ecpu-clock", "-G", top.name, "-o", args.profile]
    perf = args.profile and subprocess.Popen(record)
    await asyncio.sleep(2 if perf else 0)
    for _ in range(args.rounds):
        print(await storm(client, parent), flush=True)
    if perf:
        perf.terminate()
        perf.wait()


tasks.make_root(top / "root", 0)
tasks.make_image(top / "root", top / "oci")
# Runtimes put a container below their own cgroup, or beside it.
(group / "nodes").mkdir(parents=True)
join = ["sh", "-c", f'echo 0 > {group}/nodes/cgroup.procs; exec "$@"', "sh", "taskset", "-c", args.cores]
flags = [f"--hosts={args.hosts}", "--servers=1", f"--runtime={args.runtime}", "--profile=s3"]
flags += [f"--host-arg={it}" for it in args.host_arg]
try:
    subprocess.run([*join, args.program, "cluster", "up", *flags], check=True, stdout=subprocess.DEVNULL)
    print("seconds at p50 and p99; ms of CPU for each child until all are ready, and in all")
    asyncio.run(main())
finally:
    subprocess.run([args.program, "cluster", "down"], stdout=subprocess.DEVNULL)
    time.sleep(1)
    for directory, _, _ in os.walk(group, topdown=False):
        os.rmdir(directory)
    shutil.rmtree(top)
