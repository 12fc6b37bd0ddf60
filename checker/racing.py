"""The scene in which processes race inside one mount, which is then compared with its fork."""

import json
import subprocess
import sys
import tempfile
from base64 import b64decode
from random import Random

from . import racers
from .client import HUNG_SECONDS, Refused
from .record import Compared, MountFailed, Raced
from .sessions import Sessions, split

EQUALS_MOUNT = "a fork equals its mount"
_SECONDS = 1.0
_POSITIONS = 6


class Racing:
    def __init__(self, sessions: Sessions, random: Random) -> None:
        self._sessions = sessions.unmodelled()
        self._random = random
        self._base: str | None = None

    def _import(self) -> str:
        with tempfile.TemporaryDirectory() as path:
            racers.prepare(path)
            return str(self._sessions.twice("import", path)["base"])

    def _order(self, at: str) -> list[int]:
        read = (
            self._sessions.client.ok("cat", at, name) for name in (racers.STORED, racers.WRITTEN)
        )
        return [int.from_bytes(b64decode(file["data_base64"]), sys.byteorder) for file in read]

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
            forked = racers.summary(str(path))
            kept = racers.counts((path / racers.LANES).read_bytes())
        positions = self._random.sample(range(position + 1), min(_POSITIONS, position + 1))
        orders = {str(at): self._order(f"{holder.session}@{at}") for at in {*positions, position}}
        sessions.record(Raced(holder.lease, found["operations"], found["saved"], kept, orders))
        if "failure" in found:
            raise Refused(f"the race under {holder.lease} ended with {found['failure']}")
        what = f"{holder.lease} and {split(fork)[0]}"
        sessions.record(Compared(EQUALS_MOUNT, what, found["shown"], forked))
        holder.pause()
