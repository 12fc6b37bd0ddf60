"""The scene in which leases end by their time to live, and sessions are deleted by label."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from random import Random

from . import steps
from .client import PATIENCE_SECONDS, Refused, answer_of, fresh_key
from .holder import Holder
from .record import Broken, Compared, Discarding, Expired, Termed
from .sessions import Sessions

BY_LABEL = "delete by label is exact"

_TERM_SECONDS = 2
_RENEWALS = 3
_MOUNTS = 4


class Lifetimes:
    def __init__(self, sessions: Sessions, random: Random) -> None:
        self._sessions = sessions
        self._client = sessions.client
        self._random = random
        self._base: str | None = None

    def play(self) -> None:
        sessions = self._sessions
        sessions.discard_private()
        self._delete_by_label(self.expire(_RENEWALS))

    def expire(self, renewals: int) -> list[str]:
        """Mounts forks with a term, and renews each up to this often. Returns their family."""
        sessions, random = self._sessions, self._random
        self._base = self._base or sessions.import_base(random, 8)
        parent = sessions.create(self._base, sessions.private)
        holders = sessions.spawn(parent, _MOUNTS, f"--ttl={_TERM_SECONDS}s")
        counts = [random.randint(0, renewals) for _ in holders]
        with ThreadPoolExecutor(_MOUNTS) as pool:
            list(pool.map(self._outlast, holders, counts))
        return [parent, *(holder.session for holder in holders)]

    def _outlast(self, holder: Holder, renewals: int) -> None:
        """Writes until the mount refuses, so that only the pause can save the last writes."""
        self._sessions.record(Termed(holder.lease, _TERM_SECONDS))
        with suppress(Refused):
            holder.enter()
            for _ in range(renewals):
                self._write_for(holder, self._random.uniform(0.3, 0.8) * _TERM_SECONDS, 0.1)
                self._client.ok("renew", holder.lease)
            self._write_for(holder, 2 * _TERM_SECONDS, 0.02)
            self._write_for(holder, PATIENCE_SECONDS, 0.3)
            self._sessions.record(Broken(f"{holder.lease} never expired"))
        holder.leave()
        error = self._client.insist("renew", holder.lease).answer.get("error", {})
        # The servers may not know yet that the host has died.
        if error.get("kind") == "fenced":
            self._sessions.record(Expired(holder.lease, holder.finished, error.get("position")))
            self._sessions.look(f"{holder.session}@saved")

    def _write_for(self, holder: Holder, seconds: float, gap: float) -> None:
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            holder.work(self._random, 1, steps.LOGS)
            time.sleep(gap)

    def _delete_by_label(self, bystanders: list[str]) -> None:
        """One labelled session is mounted, and its fork has the label only by inheritance."""
        sessions, label = self._sessions, f"doomed={fresh_key()}"
        doomed = sessions.fork(bystanders[0], "-n", "3", *sessions.labelled(label))["children"]
        holder = sessions.mount(doomed[0])
        doomed = sorted([*doomed, *sessions.fork(holder.session)["children"]])
        for session in doomed:
            sessions.record(Discarding(session, None))

        def left(label: str) -> list[str]:
            return sorted(about["session"] for about in sessions.find(label))

        found = {"answer": [self._client.insist("delete", "--label", label).error]}
        found["refused"] = [*left(label)]
        # If the lease is still this one, then it was during the delete.
        holder.save(self._random, "sync")
        sessions.record(Discarding(holder.session, None, force=True))
        answer_of(self._client.insist("delete", "--label", label, "--force"))
        found["forced"] = [*left(sessions.private)]
        found["saves"] = [str(self._client.insist("sync", holder.lease).exit == 0)]
        expected = {"answer": ["held"], "refused": doomed, "saves": ["False"]}
        expected["forced"] = sorted(bystanders)
        sessions.record(Compared(BY_LABEL, label, expected, found))
