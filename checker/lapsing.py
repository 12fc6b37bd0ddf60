"""The scene in which a holder with unsaved writes goes silent until its lease has lapsed."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from random import Random

from . import steps
from .client import Refused, fresh_key
from .faults import Faults
from .record import Silenced
from .sessions import Sessions, split


class Lapsing:
    def __init__(self, sessions: Sessions, random: Random, faults: Faults) -> None:
        """Nothing else may break the host of `sessions`."""
        self._sessions = sessions
        self._client = sessions.client
        self._random = random
        self._faults = faults
        self._base: str | None = None

    def play(self) -> None:
        sessions, random = self._sessions, self._random
        sessions.discard_private()
        self._base = self._base or sessions.import_base(random, 20)
        session = sessions.create(self._base, sessions.private)
        target, _ = split(sessions.fork_one(session, sessions.private))
        with sessions.resume(session) as holder:
            holder.work(random, 3)
            holder.save(random, "fsync-directory")
            holder.work(random, 3, steps.LOGS)
            with self._faults.stopped("host", random.choice(["freeze", "kill"]), [sessions.host]):
                began = time.monotonic()
                try:
                    self._ask(session, holder.lease, target)
                finally:
                    sessions.record(Silenced(session, holder.lease, began))
            with suppress(Refused):
                holder.work(random, 2)
            holder.give_up()
        with sessions.resume(session) as holder:
            holder.pause()

    def _ask(self, session: str, lease: str, target: str) -> None:
        sessions, insist = self._sessions, self._client.insist
        with ThreadPoolExecutor() as pool:
            label = sessions.labelled(sessions.private)
            spawn = ["--resume", "--host", "any", *label]
            asked = [
                pool.submit(insist, "fork", session, *label, key=fresh_key()),
                pool.submit(insist, "fork", session, *spawn, key=fresh_key()),
                pool.submit(insist, "merge", session, "--into", target, key=fresh_key()),
                pool.submit(insist, self._random.choice(["ls", "diff"]), session),
            ]
            sessions.look(f"{session}@saved")
        if any(call.result().error != "held" for call in asked):
            raise Refused(f"{lease} did not lapse")
        ending = self._random.choice([["sync"], ["pause"], ["get", "missing", os.devnull]])
        if insist(ending[0], lease, *ending[1:]).error != "fenced":
            raise Refused(f"{lease} did not end")
        # The writes are no less missing for the lease having ended.
        insist("fork", session, *label, key=fresh_key())
        insist("fork", session, *spawn, key=fresh_key())
        insist("merge", session, "--into", target, key=fresh_key())
        insist("commit", session, "--name", fresh_key(), key=fresh_key())
        insist(self._random.choice(["ls", "diff"]), session)
        sessions.look(f"{session}@saved")
