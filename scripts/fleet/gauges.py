"""Prints a line of this machine's counters twice a second, and of one node's metrics less often."""

import argparse
import contextlib
import json
import os
import re
import ssl
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICK = os.sysconf("SC_CLK_TCK")


def words(path: str) -> list[list[str]]:
    return [
        line.replace(":", " ").split() for line in Path(path).read_text().splitlines()
    ]


def machine(groups: dict[int, str]) -> dict[str, float]:
    """Every figure but `free_mib` and `descriptors` only grows, and times are in seconds."""
    now = Counter[str]()
    now.update(
        {
            name: int(it) / TICK
            for name, it in zip(CPU_STATES, words("/proc/stat")[0][1:])
        }
    )
    for name, *counts in words("/proc/net/dev")[2:]:
        if name.startswith(("eth", "en")):
            now.update(sent=int(counts[8]))
    for _, _, name, *counts in words("/proc/diskstats"):
        if re.fullmatch(r"[sv]d[a-z]|nvme\dn\d", name):
            now.update({"disk": int(counts[9]) / 1000})
    for pid, group in groups.items():
        with contextlib.suppress(OSError):
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            now.update({f"cpu_{group}": (int(fields[11]) + int(fields[12])) / TICK})
    # Listing those of many hosts would add to their machine's load.
    if len(nodes := [pid for pid, it in groups.items() if it == "forklog"]) == 1:
        with contextlib.suppress(OSError):
            now["descriptors"] = len(os.listdir(f"/proc/{nodes[0]}/fd"))
    now["free_mib"] = int(words("/proc/meminfo")[2][1]) >> 10
    return {name: round(it, 2) for name, it in now.items()}


def find(patterns: dict[str, str]) -> dict[int, str]:
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            line = (process / "cmdline").read_text().replace("\0", " ")
            found |= {
                int(process.name): k for k, it in patterns.items() if re.match(it, line)
            }
    return found


def emit(**fields: object) -> None:
    os.write(1, json.dumps({"at": round(time.time(), 2), **fields}).encode() + b"\n")


def scrape(url: str) -> None:
    headers = {"Authorization": f"Bearer {os.environ['FORKLOG_TOKEN']}"}
    context = ssl.create_default_context(cafile=os.environ["FORKLOG_CA"])
    while True:
        request = urllib.request.Request(f"{url}/metrics", headers=headers)
        with (
            contextlib.suppress(OSError),
            urllib.request.urlopen(request, None, 5, context=context) as it,
        ):
            lines = re.findall(
                r"^forklog_(\S+) (\S+)$", it.read().decode(), re.MULTILINE
            )
            emit(
                metrics={
                    k: round(float(v), 3)
                    for k, v in lines
                    if "_bucket" not in k and float(v)
                }
            )
        time.sleep(2)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--metrics", help="a node's URL")
    parser.add_argument(
        "groups", nargs="*", help="NAME=REGEX counts such running programs' CPU"
    )
    args = parser.parse_args()
    groups = find(dict(it.split("=", 1) for it in args.groups))
    if args.metrics:
        threading.Thread(target=scrape, args=[args.metrics], daemon=True).start()
    while True:
        emit(machine=machine(groups))
        time.sleep(0.5)
