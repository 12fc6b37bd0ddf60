"""One large family, mounted wherever the cluster chooses, which others keep trying to resume."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from random import Random

from . import steps
from .client import Refused
from .holder import Holder
from .sessions import Sessions

_THREADS = 4
_SIBLINGS = 16
_VISITS = 4


class Crowd:
    def __init__(self, sessions: Sessions, random: Random, size: int) -> None:
        self._sessions = sessions.anywhere()
        self._random = random
        self._size = size
        self._parent: str | None = None
        self._holders: dict[str, Holder] = {}

    def play(self) -> None:
        self._grow()
        visits = self._random.sample(sorted(self._holders), min(_THREADS * _VISITS, self._size))
        with ThreadPoolExecutor(_THREADS) as pool:
            list(pool.map(self._visit, visits, [Random(self._random.random()) for _ in visits]))

    def _grow(self) -> None:
        sessions = self._sessions
        if self._parent is None:
            self._parent = sessions.create(sessions.import_base(self._random, 8), sessions.private)
        while count := min(_SIBLINGS, self._size - len(self._holders)):
            for holder in sessions.spawn(self._parent, count):
                self._holders[holder.session] = holder
                with suppress(Refused):
                    holder.enter()

    def _visit(self, session: str, random: Random) -> None:
        """A resume with no takeover gets the session only if its lease has ended or lapsed."""
        with suppress(Refused):
            taken = self._sessions.mount(session)
            self._holders[session].leave()
            self._holders[session] = taken
            taken.enter()
        holder = self._holders[session]
        if holder.is_sound and random.random() < 0.3:
            with suppress(Refused):
                holder.work(random, 3, steps.LOGS)
                holder.save(random, "fsync-directory")
                # These sessions last the whole run, and a soak must not see their past pile up.
                if random.random() < 0.1:
                    position = self._sessions.client.ok("show", session)["position"]
                    self._sessions.trim(session, position)
        time.sleep(random.uniform(0, 0.5))
