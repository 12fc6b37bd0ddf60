"""The scene in which commands have time limits, while faults strike at random."""

from concurrent.futures import ThreadPoolExecutor
from random import Random
from time import monotonic

import forklog

from .client import PATIENCE_SECONDS, Refused, fresh_key
from .containers import SHELL, import_image
from .faults import SLOWING
from .history import History
from .record import Answer, Compared, Fault, Limited, Ran
from .sessions import Sessions
from .verdict import Verdict, Verdicts

KEPT = "a time limit is kept"
OWN_TIME = "a limit counts only own time"
KILLS_ALL = "a time limit kills every process"

_TIMED_OUT = {"error": "timed_out"}
_LATENESS_SECONDS = 10
"""A host may be silent for 4 s before that counts, and a kill takes time on a busy machine."""
_SAVER_LIMIT = 6
"""One save takes a few requests, and each may wait for 2 s before its service counts as failing."""
_SAVES = 8
_SAVE = "echo $$ >/saved && /busybox sync /saved"
_TICKS = "while :; do /busybox date +%s >>/dev/shm/ticks; /busybox sleep 0.1; done"
_RUNAWAY = f": >/dev/shm/ticks; (/busybox setsid /busybox sh -c '{_TICKS}' &); "
_ENDLESS = ("/busybox sleep 1000", f"while :; do {_SAVE}; done")
_LOOK = "for _ in 1 2; do /busybox sleep 0.4; echo $(/busybox cat /dev/shm/ticks); done"


class TimeLimits:
    def __init__(self, sessions: Sessions, random: Random) -> None:
        self._sessions = sessions.unmodelled()
        self._random = random
        self._sdk = forklog.Client(timeout=PATIENCE_SECONDS)
        self._image: str | None = None

    def play(self) -> None:
        sessions = self._sessions
        sessions.discard_private()
        self._image = self._image or import_image(sessions.client, {})
        holder = sessions.mount(sessions.create(self._image, sessions.private))
        # The programs are in the cache afterwards.
        self._run(holder.lease, _LOOK, None)
        with ThreadPoolExecutor() as pool:
            runaway = pool.submit(self._run_away, holder.lease)
            for _ in range(_SAVES):
                sessions.record(self._run(holder.lease, _SAVE, _SAVER_LIMIT)[0])
            runaway.result()
        holder.pause()

    def _run_away(self, lease: str) -> None:
        """A daemon of a command that never ends notes the time for as long as it lives."""
        script, key = _RUNAWAY + self._random.choice(_ENDLESS), fresh_key()
        limit = self._random.choice([0.5, 1, 3])
        first, _ = self._run(lease, script, limit, key)
        before, after = self._run(lease, _LOOK, None)[1].splitlines()
        repeat, _ = self._run(lease, script, limit, key)
        ticks = [int(tick) for tick in after.split()]
        first.lived = max(ticks, default=0) - min(ticks, default=0)
        self._sessions.record(first)
        expected = {"ticks": [before], "repeat": [str(first.outcome)]}
        found = {"ticks": [after], "repeat": [str(repeat.outcome)]}
        self._sessions.record(Compared(KILLS_ALL, lease, expected, found))

    def _run(
        self, lease: str, script: str, limit: float | None, key: str | None = None
    ) -> tuple[Limited, str]:
        """The ending and the output. The checks ask what took the outcome away, if it has none."""
        began, output = monotonic(), ""
        outcome: Answer
        try:
            done = self._sdk.exec(lease, *SHELL, script, key=key, time_limit=limit)
            outcome, waited = {"exit": done.returncode}, done.waited_seconds
            output = done.stdout.decode()
        except forklog.TimedOut as error:
            outcome, waited = _TIMED_OUT, error.waited_seconds
        except forklog.ForklogError as error:
            outcome = {"error": error.kind, "message": str(error)}
            self._sessions.record(Ran(KEPT, lease, script, {}, outcome, began))
            raise Refused(f"exec under {lease}: {outcome}") from error
        took = monotonic() - began
        return Limited(lease, script, limit or 0, outcome, waited, began, took), output


def time_limits(history: History) -> Verdicts:
    """An endless command gets its time and little more, and a short one is not timed out."""
    slowdowns = [fault for fault in history.all(Fault) if fault.kind in SLOWING]
    for it in history.all(Limited):
        if it.lived is not None:
            allowed = it.limit + it.waited
            is_on_time = allowed <= it.took and it.lived <= allowed + _LATENESS_SECONDS
            yield Verdict(KEPT, it.outcome == _TIMED_OUT and is_on_time, str(it))
        elif it.outcome == _TIMED_OUT:
            # Waiting in line at a store that goes on answering is the command's own time.
            was_slowed = any(f.began < it.at and it.began < f.at for f in slowdowns)
            yield Verdict(OWN_TIME, was_slowed and it.limit + it.waited <= it.took, str(it))
        else:
            yield Verdict(OWN_TIME, it.outcome == {"exit": 0}, str(it))
