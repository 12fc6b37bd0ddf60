"""The scene in which a trainer takes turns in a workspace that moves from host to host by itself.

Each turn says how many steps the workspace had, and takes one more step of `counter.py`. So a turn
that a move has lost or repeated shows in the next one. Some trainers also leave something that no
save keeps, and every later turn that returns must still find it.
"""

import re
from dataclasses import dataclass
from random import Random
from threading import Event
from typing import Literal

import forklog

from . import counter
from .client import PATIENCE_SECONDS, answer_of, fresh_key
from .containers import SHELL
from .record import Called, Compared
from .sessions import Sessions

EACH_TURN_ONCE = "a move loses and repeats no turn"
NOTHING_DROPPED = "a move drops nothing silently"
DRAIN_SURVIVED = "a drain's notice fails no turn"
DEATH_SURVIVED = "carry_on outlasts a host's death"
ROLLED_BACK = "a roll-back gives its checkpoint"
ROLLED_BACK_ONCE = "a roll-back ends its lease, once"

Weather = Literal["drains", "deaths", "anything"]
"""The worst that has befallen the cluster so far."""

_UNSAVED = {
    "nothing": (":", ":"),
    "a process": ("sleep 9999 > /dev/null 2>&1 &", "pidof sleep > /dev/null"),
    "shared memory": ("touch /dev/shm/kept", "test -e /dev/shm/kept"),
    "a name in /etc/hosts": ("echo 127.0.0.1 kept >> /etc/hosts", "grep -q kept /etc/hosts"),
}
"""How to leave each, and how to look for it."""


@dataclass(frozen=True)
class Habits:
    syncs: bool = False
    carry_on: bool = False
    leaves: str = "nothing"

    @property
    def may_move(self) -> bool:
        return self.leaves == "nothing"


HABITS = (
    Habits(),
    Habits(syncs=True),
    Habits(carry_on=True),
    Habits(syncs=True, carry_on=True),
    Habits(syncs=True, leaves="a process"),
    Habits(carry_on=True, leaves="shared memory"),
    Habits(leaves="a name in /etc/hosts"),
)


class Trainer:
    def __init__(self, sessions: Sessions, random: Random, root: str, habits: Habits) -> None:
        self._sessions = sessions.unmodelled()
        self._client = sessions.client
        self._random = random
        self.habits = habits
        self.weather: Weather = "drains"
        self.turns = 0
        """How many have returned."""
        self._sdk = forklog.Client(timeout=PATIENCE_SECONDS)
        forked = self._sessions.fork(root)
        self._checkpoints = [(f"{forked['children'][0]}@{forked['position']}", 0)]
        self._steps, self._note = 0, b""
        self.is_under_way = False
        """Whether a turn has returned since the last roll-back began."""
        self.workspace = self._resume(forked["children"][0], sessions.host)

    def _resume(self, session: str, host: str) -> forklog.Workspace:
        self._moves = 0
        return self._sdk.resume(session, host=host, takeover=True, carry_on=self.habits.carry_on)

    def _compare(self, promise: str, expected: list[object], found: list[object]) -> None:
        what = f"{self.habits} under {self.workspace.lease}, after {self.workspace.moves[-2:]}"
        self._sessions.record(Compared(promise, what, {"": expected}, {"": found}))

    def play(self, is_over: Event) -> None:
        with self._sdk:
            while not is_over.wait(self._random.choice([0, 0, 0.1, 1])):
                try:
                    self._turn()
                except (forklog.Fenced, forklog.Interrupted, forklog.Unavailable) as failure:
                    self._note_survival(repr(failure))
                    self._roll_back()
                    continue
                self.turns += 1
                if len(self.workspace.moves) > self._moves:
                    self._moves = len(self.workspace.moves)
                    self._note_survival(None)
                if self._random.random() < 0.03:
                    self._roll_back()
            self._roll_back()

    def _note_survival(self, failure: str | None) -> None:
        if self.habits.may_move and self.weather == "drains":
            self._compare(DRAIN_SURVIVED, [None], [failure])
        elif self.habits.may_move and self.habits.carry_on and self.weather == "deaths":
            self._compare(DEATH_SURVIVED, [None], [failure])

    def _turn(self) -> None:
        workspace, (leave, look) = self.workspace, _UNSAVED[self.habits.leaves]
        if not self.is_under_way or self._random.random() < 0.3:
            note = fresh_key().encode()
            workspace.write_file("/note", note)
            self._note = note
        script = f"""{counter.STEP} {":" if self.is_under_way else leave}
            tail -n 1 log; step $(($(tail -n 1 log) + 1))
            usleep {self._random.choice([0, 300_000])}
            cat /note; echo; if {look}; then echo kept; else echo gone; fi"""
        done = workspace.exec(*SHELL, script, sync=self.habits.syncs)
        *found, unsaved = done.stdout.decode().split() or [done.stderr.decode()]
        self._compare(EACH_TURN_ONCE, [str(self._steps), self._note.decode()], [*found])
        if not self.habits.may_move:
            self._compare(NOTHING_DROPPED, ["kept"], [unsaved])
        self._steps, self.is_under_way = self._steps + 1, True
        if point := done.checkpoint or (self._random.random() < 0.2 and workspace.sync()):
            self._checkpoints.append((f"{point.session}@{point.position}", self._steps))

    def _roll_back(self) -> None:
        """Goes back to a recent checkpoint, as a trainer does after a failure or a bad turn."""
        self.is_under_way = False
        at, steps = self._random.choice(self._checkpoints[-3:])
        session, lease = self.workspace.session, self.workspace.lease
        is_own = at.startswith(f"{session}@") and self._random.random() < 0.5
        args, key = ("roll-back", lease, "--to", at, *["--same-session"] * is_own), fresh_key()
        first = self._client.insist(*args, key=key)
        # The workspace may have moved by itself just then.
        if first.error == "held" and is_own:
            self._roll_back()
            return
        repeat = self._client.insist(*args, key=key)
        # The new lease's host may be lost before either answer. `fenced` is then final.
        has_ended = first.error in (None, "fenced") and repeat.error == "fenced"
        if self.weather == "anything" and has_ended:
            last = self._client.insist(*args, key=key)
            found = [last.error, self._has_lost_its_host(last), self._sync_error(lease)]
            self._compare(ROLLED_BACK_ONCE, ["fenced", True, "fenced"], [*found])
            self._roll_back()
            return
        mount, again = answer_of(first), answer_of(repeat)
        ended = self._sync_error(lease)
        self._compare(ROLLED_BACK_ONCE, [mount["session"], "fenced"], [again["session"], ended])
        with self._sessions.exported(f"{mount['session']}@{mount['position']}") as (path, _):
            self._compare(ROLLED_BACK, [steps], [counter.steps_in(counter.in_directory(path))])
        self._checkpoints.append((f"{mount['session']}@{mount['position']}", steps))
        self._steps = steps
        self.workspace = self._resume(mount["session"], "any")

    def _sync_error(self, lease: str) -> str | None:
        return self._client.insist("sync", lease).error

    def _has_lost_its_host(self, refused: Called) -> bool:
        """Whether the refusal names a new lease, which has ended because its host went."""
        named = re.search(r"the new lease, (\S+), has ended", str(refused.answer))
        ended = named and self._client.ok("show", named[1]).get("ended")
        return ended["cause"] in ("host_lost", "drained") if ended else False
