"""The scene in which processes race inside one mount, which is then compared with its fork."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path
from random import Random

from . import racers
from .client import HUNG_SECONDS, Refused
from .record import Compared, MountFailed, Raced
from .sessions import Sessions, split

EQUALS_MOUNT = "a fork equals its mount"
_SECONDS = 1.0


class Racing:
    def __init__(self, sessions: Sessions, random: Random) -> None:
        self._sessions = sessions.unmodelled()
        self._random = random
        self._base: str | None = None

    def _import(self) -> str:
        with tempfile.TemporaryDirectory() as path:
            Path(path, racers.LANES).write_bytes(bytes(racers.SIZE))
            Path(path, racers.HEAP).write_bytes(self._random.randbytes(racers.SIZE))
            Path(path, racers.EDGE).touch()
            return str(self._sessions.twice("import", path)["base"])

    def play(self) -> None:
        sessions = self._sessions
        sessions.discard_private()
        self._base = self._base or self._import()
        holder = sessions.mount(sessions.create(self._base, sessions.private))
        arguments = [holder.path, str(self._random.random()), str(_SECONDS)]
        command = [sys.executable, "-m", racers.__name__, *arguments]
        found = json.loads(subprocess.check_output(command, timeout=HUNG_SECONDS))
        if "failure" in found:
            sessions.record(MountFailed(holder.lease, *found["failure"]))

        # A bare fork would save again, and so hide an `fsync` that had left something out.
        position = sessions.client.ok("show", holder.session)["position"]
        fork = sessions.fork_one(f"{holder.session}@{position}", sessions.private)
        with sessions.exported(fork) as (path, _):
            forked = {
                file.name: racers.summary(file.read_bytes(), file.stat().st_mtime_ns)
                for file in path.iterdir()
            }
            kept = racers.counts((path / racers.LANES).read_bytes())
        sessions.record(Raced(holder.lease, found["operations"], found["saved"], kept))
        if "failure" in found:
            raise Refused(f"the race under {holder.lease} ended with {found['failure']}")
        what = f"{holder.lease} and {split(fork)[0]}, by mtime, size and page"
        sessions.record(Compared(EQUALS_MOUNT, what, found["shown"], forked))
        holder.pause()
