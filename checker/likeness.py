"""The scene in which siblings are spread over hosts that have unlike settings."""

import os
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from random import Random

from .client import PATIENCE_SECONDS, Client, Refused
from .containers import by_command, import_image
from .holder import Holder
from .record import Compared
from .sessions import Sessions

ALIKE = "siblings get the same limits"

_ODD_HOST = "host-odd"
_SIBLINGS = 12
_LIMITS = """cd /sys/fs/cgroup; /busybox cat memory.max memory/memory.limit_in_bytes 2>/dev/null
/busybox cut -d' ' -f1 cpu.max cpu/cpu.cfs_quota_us 2>/dev/null
[ $(/busybox wc -l </proc/net/route) -gt 1 ] && echo out || echo none"""


@contextmanager
def odd_host(client: Client, cluster: Path) -> Iterator[None]:
    """Runs one more host, as the first runs, but with a network and with less memory."""
    [first] = [it for it in client.ok("cluster", "status")["nodes"] if it["name"] == "host-0"]
    words = os.fsdecode(Path(f"/proc/{first['pid']}/cmdline").read_bytes()).split("\0")[:-1]
    home = cluster / "nodes" / _ODD_HOST
    home.mkdir()
    own = {"--name": _ODD_HOST, "--listen": "127.0.0.1:17399", "--cache-dir": f"{home}/disk"}
    own["--mount-dir"] = str(cluster / "mounts" / _ODD_HOST)
    words = [own.get(flag, word) for flag, word in zip(["", *words], words, strict=False)]
    words += ["--container-network", "--container-memory-mib=1024"]
    with (home / "log").open("wb") as log:
        host = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    try:
        deadline = time.monotonic() + PATIENCE_SECONDS
        while _ODD_HOST not in (it["name"] for it in client.ok("cluster", "status")["hosts"]):
            if host.poll() is not None or time.monotonic() > deadline:
                raise Refused(f"{_ODD_HOST} did not start; see {home}/log")
            time.sleep(0.1)
        yield
    finally:
        host.terminate()
        host.wait()


class Likeness:
    def __init__(self, sessions: Sessions, random: Random) -> None:
        self._sessions = sessions.unmodelled().anywhere()
        self._random = random
        self._base: str | None = None

    def play(self) -> None:
        """The defaults must be alike, and given limits must hold, also in a fork of a fork."""
        sessions, random = self._sessions, self._random
        sessions.discard_private()
        self._base = self._base or import_image(sessions.client, {})
        parent = sessions.create(self._base, sessions.private)
        self._compare(sessions.spawn(parent, _SIBLINGS), None)
        memory, cpus = random.choice([128, 512, 2048]) << 20, random.choice([0.5, 1, 2])
        network = "none" if memory > 1 << 30 else random.choice(["none", "out"])
        given = [f"--memory={memory}", f"--cpus={cpus}", f"--network={network}"]
        [child] = sessions.fork(parent, *given, *sessions.labelled(sessions.private))["children"]
        expected = [str(memory), str(int(cpus * 100_000)), network]
        self._compare(sessions.spawn(child, _SIBLINGS), expected)

    def _compare(self, siblings: list[Holder], expected: list[str] | None) -> None:
        with ThreadPoolExecutor() as pool:
            found = dict(pool.map(self._limits, siblings))
        expected = expected or next(iter(found.values()))
        self._sessions.record(Compared(ALIKE, "", dict.fromkeys(found, expected), found))

    def _limits(self, holder: Holder) -> tuple[str, list[str]]:
        outcome, output = by_command(self._sessions.client.binary, holder.lease, _LIMITS)
        holder.pause()
        found = output.decode().split() if outcome == {"exit": 0} else [str(outcome)]
        return f"{holder.lease} on {holder.host}", found
