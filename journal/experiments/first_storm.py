"""Times 27 children of one parent on a host of 8 cores, beside overlayfs. Run it as root.

first_storm.py FORKLOG TASK.tar.zst DIR SIDE...

It needs the Python client with its `dev` extra. The task is `python` of scripts/rollout-tasks. A side is `overlayfs`, or words joined by `+`. `store` starts
the host with an empty disk, `disk` starts it with the disk that it had, and otherwise it stays warm. `fuse`
chooses that file system, and `nohook` plain git. With `brief` a child runs only `git status`, and with `idle`
only `true`. The other words are for first-storm-switches.patch and ready-switches.patch.
"""

import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

import forklog

sys.path.append(str(Path(__file__).parents[2] / "python/tests"))
from images import write_image

program, task, top, *sides = sys.argv[1:]
TOP, CHILDREN = Path(top), 27
CORES = os.environ.get("CORES", "0-7")
PINNED = ["taskset", "-c", CORES]
VARIABLES = {"PATH": "/usr/sbin:/usr/bin:/bin", "HOME": "/root"}
STEPS = {
    "status": "git status --porcelain",
    "search": "git grep -c -F -e timeout",
    "load": "sh /task/load",
    "test": "sh /task/test $((N % 4))",
    "edit": "echo '#' >> django/urls/base.py; seq $N 2000 > notes; git diff --stat",
}
PARENT = "git status; sh /task/load; sh /task/test 1; echo '#' >> django/shortcuts.py; git status"
os.environ |= {"FORKLOG_CLUSTER": f"{TOP}/cluster", "SWITCHES": f"{TOP}/switches"}


def run(*words: object, **options: object) -> str:
    return subprocess.check_output([*map(str, words)], text=True, **options)


def busy_seconds() -> float:
    first, last = map(int, CORES.split("-"))
    ours = {f"cpu{n}" for n in range(first, last + 1)}
    rows = [row for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in ours]
    return sum(int(row[n]) for row in rows for n in (1, 2, 3, 6, 7)) / 100


class Overlay:
    """Plain overlayfs and chroot, with no runtime and no saves."""

    def __init__(self, lower: str) -> None:
        self.dir = Path(tempfile.mkdtemp(dir=TOP))
        self.layers = f"{self.dir}/upper:{lower}"
        options = f"lowerdir={lower},upperdir=upper,workdir=work,volatile"
        script = f"mkdir upper work top; mount -t overlay -o {options} o top"
        run(*PINNED, "sh", "-ec", f"{script}; mount --bind /dev top/dev", cwd=self.dir)

    def step(self, script: str) -> str:
        words = ["chroot", self.dir / "top", "sh", "-ec", f"cd /repo; {script}"]
        return run(*PINNED, *words, env=VARIABLES)

    def end(self) -> None:
        run("umount", "-l", self.dir / "top")


class Lease:
    def __init__(self, workspace: forklog.Workspace, prefix: str = "") -> None:
        self.workspace, self.prefix = workspace, prefix

    def step(self, script: str) -> str:
        done = self.workspace.exec("sh", "-ec", self.prefix + script, time_limit=300, sync=True)
        assert done.returncode == 0, done
        return done.stdout.decode()

    def end(self) -> None:
        self.workspace.pause()


def restart(*flags: str) -> None:
    run(*PINNED, program, "cluster", "restart", "host-0", *flags)
    time.sleep(1)


def storm(side: str) -> None:
    words = side.split("+")
    (TOP / "switches").write_text(" ".join(words))
    if "store" in words or "disk" in words:
        restart(*["--wipe"] * ("store" in words))
    before, start = busy_seconds(), time.monotonic()
    is_rival = "overlayfs" in words
    steps = {"status": STEPS["status"]} if "brief" in words else {"true": "true"} if "idle" in words else STEPS
    if not is_rival:
        file_system = "fuse" if "fuse" in words else "overlay"
        forks = client.spawn(parent, CHILDREN, file_system=file_system)
    spawned = time.monotonic() - start

    def play(n: int) -> tuple[Overlay | Lease, dict[str, float]]:
        prefix = "export FORKLOG_NO_GIT_HOOK=1; " * ("nohook" in words)
        child = Overlay(rivals_parent) if is_rival else Lease(forks[n], prefix)
        times = {}
        for name, script in steps.items():
            began = time.monotonic()
            output = child.step(f"N={n}; {script}")
            times[name] = time.monotonic() - began
            times.setdefault("ready", time.monotonic() - start)
            assert outputs.setdefault((n, name), output) == output, (side, name)
        return child, times | {"all": time.monotonic() - start}

    with ThreadPoolExecutor(CHILDREN) as pool:
        children, times = zip(*pool.map(play, range(CHILDREN)), strict=True)
        cpu = (busy_seconds() - before) / CHILDREN
        list(pool.map(lambda child: child.end(), children))
    figures = [median(it[name] for it in times) for name in ["all", "ready", *steps]]
    figures[2:2] = [max(it["ready"] for it in times), spawned]
    print(side, *(f"{it:.2f}" for it in figures), f"{cpu:.3f}", flush=True)
    time.sleep(1)


is_new = not TOP.exists()
flags = ["--hosts=1", "--servers=1", "--runtime=crun", "--profile=s3"]
run(program, "cluster", "up", *flags)
try:
    if is_new:
        run("sh", "-ec", f"mkdir root; zstd -qd {task} -o t.tar; tar -C root -xf t.tar", cwd=TOP)
        config = {"Env": [f"PATH={VARIABLES['PATH']}"], "WorkingDir": "/repo"}
        layout = write_image(TOP / "layout", [TOP / "t.tar"], config)
        run(program, "import", "--oci", layout, "--name=task", "--refresh-git-index")
        run("rm", "-r", layout, TOP / "t.tar")
    restart()
    client, outputs = forklog.Client(timeout=300), {}
    parent = client.create("task", cpus=8, sealed=True, file_system="overlay")
    for first in [Lease(client.resume(parent, host="any")), rival := Overlay(f"{TOP}/root")]:
        first.step(PARENT)
        first.end()
    rivals_parent = rival.layers
    print("side all ready worst spawn", *STEPS, "cpu")
    for side in sides:
        try:
            storm(side)
        except Exception as error:
            print(side, repr(error)[:200])
    client.close()
finally:
    run(program, "cluster", "down")
