"""The scene in which commits, a delete and a create race for the name of one base."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial
from random import Random

from .client import UNAVAILABLE, Refused, fresh_key
from .record import Answer, Called, Compared
from .sessions import Sessions

ONE_BASE = "a name has one base"
CONTESTED = "contested-"
"""A commit to a name that starts so may rightly be `invalid`, since another has taken it."""

_RIVALS = 3
_MARK = "mark"


class NameRaces:
    def __init__(self, sessions: Sessions, random: Random) -> None:
        self._sessions = sessions.unmodelled()
        self._client = sessions.client
        self._random = random
        self._base: str | None = None
        self._marks: dict[str, str] = {}
        """What the file `_MARK` holds in each base that has been committed and not yet deleted."""

    def play(self) -> None:
        sessions, name = self._sessions, CONTESTED + fresh_key()
        sessions.discard_private()
        for base in list(self._marks):
            if self._client.insist("delete", base).error in (None, "not_found"):
                del self._marks[base]
        self._base = self._base or sessions.import_base(self._random, 8)
        holder, points = sessions.mount(sessions.create(self._base, sessions.private)), {}
        for mark in (fresh_key() for _ in range(2 * _RIVALS)):
            sessions.put(holder.lease, _MARK, mark.encode())
            points[f"{holder.session}@{self._client.ok('sync', holder.lease)['position']}"] = mark
        holder.pause()

        first, second = list(points.items())[:_RIVALS], list(points.items())[_RIVALS:]
        with ThreadPoolExecutor(_RIVALS) as pool:
            winners = [base for base in pool.map(partial(self._commit, name), first) if base]
        self._expect(name, "a free name", {"winners": 1}, {"winners": len(winners)})
        if winners:
            self._expect_named(name, winners[0])
            self._replace(name, winners[0], second)

    def _replace(self, name: str, old: str, points: list[tuple[str, str]]) -> None:
        """A rival has to win only if the name was free before any of them asked."""
        sessions = self._sessions
        create = ("create", name, *sessions.labelled(sessions.private))
        with ThreadPoolExecutor(_RIVALS + 2) as pool:
            deleting = pool.submit(self._settle, "delete", old)
            was_free = self._random.random() < 0.5 and not deleting.result().error
            committing = [pool.submit(self._commit, name, point) for point in points]
            created = pool.submit(self._settle, *create, key=fresh_key()).result()
        winners = [base for commit in committing if (base := commit.result())]
        is_gone = self._settle("show", old).error == "not_found"
        used = None
        if not created.error:
            used = self._client.ok("show", created.answer["session"])["base"]
            if used in self._marks:
                found = self._mark(created.answer["session"])
                self._expect(name, f"a session of {used}", {_MARK: self._marks[used]}, found)
        faults = {
            "two winners": len(winners) > 1,
            "no winner of a free name": was_free and not winners,
            "taken from a living base": bool(winners) and not is_gone,
            "deleted and still there": not deleting.result().error and not is_gone,
            "deleted under a session": used == old and is_gone,
        }
        what = f"{old}, then {winners}, with a session of {used}"
        self._expect(name, what, dict.fromkeys(faults, False), faults)
        for base in winners:
            self._expect_named(name, base)

    def _settle(self, *args: str, key: str | None = None) -> Called:
        call = self._client.insist(*args, key=key)
        if call.exit == UNAVAILABLE:
            raise Refused(f"{args} stayed unavailable")
        return call

    def _commit(self, name: str, point: tuple[str, str]) -> str | None:
        at, mark = point
        call = self._settle("commit", at, "--name", name, key=fresh_key())
        base: str | None = call.answer.get("base")
        if base:
            self._marks[base] = mark
        return base

    def _mark(self, at: str) -> Answer:
        with self._sessions.exported(at) as (path, _):
            return {_MARK: (path / _MARK).read_text()}

    def _expect_named(self, name: str, base: str) -> None:
        shown = self._settle("show", name).answer.get("base")
        self._expect(name, "its base", {"base": base}, {"base": shown})
        self._expect(name, f"the files of {base}", {_MARK: self._marks[base]}, self._mark(name))

    def _expect(self, name: str, what: str, expected: Answer, found: Answer) -> None:
        views = ({key: [value] for key, value in view.items()} for view in (expected, found))
        self._sessions.record(Compared(ONE_BASE, f"{name}, {what}", *views))
