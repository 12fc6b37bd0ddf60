"""Moves a file each way, and says which threads spent the CPU. Run it as root.

transfer_threads.py FORKLOG LAYOUT DIR WAY...

LAYOUT is an image with `sh` and `cat`, and DIR is new and in memory. A way is `put`, `get`, `input` or
`output`, with `+python` for that client, `+null` to leave the mount out, and `+perf` for a profile too.
CLIENT names another build for the command line. Run it in a cpuset of its own, by which it knows its shims.
"""

import json
import os
import resource
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import forklog

program, layout, top, *ways = sys.argv[1:]
TOP, BYTES = Path(top), 1_000_000_000
os.environ["FORKLOG_CLUSTER"] = f"{TOP}/cluster"


def run(*words: object) -> str:
    return subprocess.check_output([*map(str, words)], text=True)


def threads() -> Counter[str]:
    """The milliseconds of each kind of thread in the nodes, and in the shims of this cgroup."""
    used, own = Counter[str](), Path("/proc/self/cpuset").read_text().strip()
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            name = nodes.get(int(process.name)) or (process / "comm").read_text().strip()
            if int(process.name) in nodes or name == "forklog-shim" and (process / "cpuset").read_text().strip() == own:
                pids.add(process.name)
                for task in process.glob("task/*"):
                    used[f"{name}/{(task / 'comm').read_text().strip()}"] += int((task / "schedstat").read_text().split()[0]) // 10**6
    return used


def own_seconds() -> float:
    return time.process_time() + sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def move(words: list[str], data: bytes) -> None:
    source, copy, way = TOP / "source", TOP / "copy", words[0]
    scripts = {"input": ("cat >/large", "cat >/dev/null"), "output": ("cat /large", f"head -c {BYTES} /dev/zero")}
    command = ["sh", "-c", scripts.get(way, ("", ""))["null" in words]]
    with open(source, "rb") if way in ("put", "input") else open(copy, "wb") as file:
        if "python" not in words:
            ends = {"put": [source, "/large"], "get": ["/large", copy]}
            call = [way, lease, *ends[way]] if way in ends else ["exec", lease, "--", *command]
            stdin = file if way == "input" else subprocess.DEVNULL
            subprocess.run([os.environ.get("CLIENT", program), *map(str, call)], check=True, stdin=stdin, stdout=file if way == "output" else subprocess.DEVNULL)
        elif way == "put":
            client.put(lease, source, "/large")
        elif way == "get":
            client.get(lease, "/large", copy)
        else:
            client.exec(lease, *command, stdin=data, on_output=lambda _, part: file.write(part)).check_returncode()


TOP.mkdir()
run(program, "cluster", "up", "--hosts=1", "--servers=1", "--runtime=runc", "--profile=s3")
try:
    nodes = {it["pid"]: it["name"] for it in json.loads(run(program, "--json", "cluster", "status"))["nodes"]}
    run(program, "import", "--oci", layout, "--name=task")
    client, pids, data = forklog.Client(timeout=120), {str(os.getpid())}, b""
    lease = client.resume(client.create("task"), host="any").lease
    client.exec(lease, "sh", "-c", ":")
    for words in (way.split("+") for way in ways):
        if words[0] in ("put", "input"):
            (TOP / "source").write_bytes(data := os.urandom(BYTES))
        client.sync(lease)
        before = threads()
        if "perf" in words:
            perf = subprocess.Popen(["perf", "record", "-q", "-F999", "-o", TOP.parent / f"{'+'.join(words)}.perf", "-p", ",".join(pids)])
            time.sleep(1)
        cpu, began = own_seconds(), time.monotonic()
        move(words, data if words[0] == "input" else b"")
        took, cpu = time.monotonic() - began, own_seconds() - cpu
        if "perf" in words:
            perf.terminate()
            perf.wait()
        used = threads() - before + Counter({"caller": round(1000 * cpu)})
        print("+".join(words), f"{BYTES / 1e6 / took:.0f} MB/s, {1000 * took:.0f} ms:", dict(used.most_common(8)), flush=True)
        if words[0] in ("get", "output") and "null" not in words:
            assert subprocess.run(["cmp", TOP / "source", TOP / "copy"]).returncode == 0
    client.close()
finally:
    run(program, "cluster", "down")
    run("rm", "-rf", "--one-file-system", TOP)
