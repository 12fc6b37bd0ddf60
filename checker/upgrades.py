"""The scene in which a host is upgraded while its leases are taken over and git runs in others."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from random import Random

from .client import HUNG_SECONDS, Refused
from .commands import GIT_HOOKED, VOUCHED, import_repository
from .containers import by_command, import_image
from .faults import Faults
from .holder import Holder
from .record import Compared
from .sessions import Sessions

HEARD = "an upgrade hides no takeover"
UPGRADES = "a takeover fails no upgrade"

_TAKEOVERS = 16
_GITS = 8
_MORE_UPGRADES = 5
"""A git is at risk for only a moment of its run, so one upgrade seldom meets it."""
_HEARING_SECONDS = 20
"""Many heartbeats."""
_SLOW_STORE = ["--latency-ms", "250"]
"""It lengthens the saves of a hand-over, so that takeovers fall inside it."""


class Upgrades:
    def __init__(self, sessions: Sessions, random: Random, faults: Faults, elsewhere: str) -> None:
        """The host of `sessions` is upgraded, and its leases move to the host `elsewhere`."""
        self._sessions = sessions.unmodelled()
        self._client = sessions.client
        self._random = random
        self._faults = faults
        self._elsewhere = self._sessions.on(elsewhere)
        self._bases: tuple[str, str] | None = None

    def play(self) -> None:
        sessions, random = self._sessions, self._random
        sessions.discard_private()
        self._bases = self._bases or (import_image(self._client, {}), import_repository(sessions))
        image, repository = (sessions.create(base, sessions.private) for base in self._bases)
        doomed, watcher = sessions.spawn(image, _TAKEOVERS), sessions.mount(repository)
        marks = {holder: str(random.randrange(10**8, 10**9)) for holder in doomed}
        with ThreadPoolExecutor(_TAKEOVERS + _GITS) as pool:
            list(pool.map(self._start_daemon, marks, marks.values()))
            self._enter(watcher, "git status")
            loop = f"while [ ! -e .git/stop ]; do {VOUCHED}; done | sort -u"
            gits = [pool.submit(self._enter, watcher, loop) for _ in range(_GITS)]
            try:
                with self._faults.misbehaving("latency", _SLOW_STORE):
                    moves = [pool.submit(self._take, it, random.uniform(0, 1.5)) for it in doomed]
                    refusal = self._faults.upgrade(sessions.host)
                    successors = [move.result() for move in moves]
                deadline = time.monotonic() + _HEARING_SECONDS
                while any((left := _remains(marks)).values()) and time.monotonic() < deadline:
                    time.sleep(0.2)
                for _ in range(_MORE_UPGRADES):
                    self._faults.upgrade(sessions.host)
            finally:
                Path(watcher.path, ".git/stop").touch()
        what = f"{sessions.host} with {watcher.lease}"
        sessions.record(Compared(UPGRADES, what, {"refusal": [None]}, {"refusal": [refusal]}))
        for git in gits:
            sessions.record(Compared(GIT_HOOKED, what, {"": ["h .fixed"]}, {"": git.result()}))
        sessions.record(Compared(HEARD, what, {}, left))
        for successor in successors:
            successor.pause()

    def _start_daemon(self, holder: Holder, mark: str) -> None:
        """Only some write, since a host also learns of a lost lease when a save is refused."""
        writer = "while :; do echo x >>/log; /busybox sleep 0.1; done" if int(mark) % 2 else ":"
        script = f"exec >/dev/null 2>&1; /busybox sleep {mark} & {writer} &"
        if (outcome := by_command(self._client.binary, holder.lease, script)[0]) != {"exit": 0}:
            raise Refused(f"exec under {holder.lease}: {outcome}")

    def _take(self, holder: Holder, delay: float) -> Holder:
        time.sleep(delay)
        return self._elsewhere.mount(holder.session, "--takeover")

    def _enter(self, holder: Holder, script: str) -> list[str]:
        command = [self._client.binary, "enter", holder.path, "--share-net", "--", "sh", "-c"]
        done = subprocess.run(
            [*command, script], capture_output=True, text=True, timeout=HUNG_SECONDS, check=False
        )
        return (done.stdout + done.stderr).splitlines()


def _remains(marks: dict[Holder, str]) -> dict[str, list[str]]:
    """What is left of each lease on its old host: its mount, and the daemon in its container."""
    mounts, running = Path("/proc/self/mounts").read_text(), set()
    for process in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            running.add(process.read_bytes())
    return {
        holder.lease: ["mount"] * (f" {holder.path} " in mounts)
        + ["daemon"] * (f"/busybox\0sleep\0{mark}\0".encode() in running)
        for holder, mark in marks.items()
    }
