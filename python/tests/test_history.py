"""The laws of keys and checkpoints, over every order of three calls, two repeats and two moves."""

import copy
from collections.abc import Iterator

import pytest

from forklog._history import History, Kind, Known, Send
from forklog.errors import Fenced
from forklog.models import LeftBehind, Point

KEYS = ("a", "b", "c", "a", "b")
MOVES = 2


def saved(position: int) -> Known:
    return Known(Point(session="s-0-1-1", position=position), LeftBehind())


class World:
    """A session whose files list the keys that have applied, and whose hosts die."""

    def __init__(self, kind: Kind) -> None:
        self.kind, self.history = kind, History("0", saved(0))
        self.saves: list[tuple[str, ...]] = [()]
        self.moves = self.newest_checkpoint = 0
        self.answers_of_host: dict[str, int] = {}
        self.unsent, self.under_way = set(range(len(KEYS))), dict[int, Send]()
        self.returned: set[str] = set()

    def send(self, call: int) -> None:
        self.unsent.remove(call)
        try:
            self.under_way[call] = self.history.begin(self.kind, key := KEYS[call])
        except Fenced:
            assert self.moves, "only a move can make a key stale"
            return
        if key not in self.answers_of_host:
            self.answers_of_host[key] = len(self.saves)
            self.saves.append((*self.saves[-1], key))

    def answer(self, call: int) -> None:
        self.history.end(self.under_way.pop(call), saved(self.answers_of_host[KEYS[call]]))
        self.returned.add(KEYS[call])

    def move(self, _: int) -> None:
        assert self.history.known.checkpoint
        self.saves.append(self.saves[self.history.known.checkpoint.position])
        self.moves += 1
        self.history.go_on(str(self.moves), saved(len(self.saves) - 1), self.under_way.values())
        self.unsent |= self.under_way.keys()
        self.under_way, self.answers_of_host = {}, {}

    def successors(self) -> Iterator["World"]:
        steps = [(World.send, it) for it in self.unsent]
        steps += [(World.answer, it) for it in self.under_way]
        if self.moves < MOVES and self.history.known.checkpoint:
            steps.append((World.move, 0))
        for step, call in steps:
            step(world := copy.deepcopy(self), call)
            yield world

    def check(self) -> None:
        files = self.saves[-1]
        assert len(files) == len(set(files)), "a key has applied twice"
        assert self.returned <= set(files), "a call that had returned is undone"
        if checkpoint := self.history.known.checkpoint:
            assert self.returned <= set(self.saves[checkpoint.position])
            assert checkpoint.position >= self.newest_checkpoint
            self.newest_checkpoint = checkpoint.position

    def state(self) -> object:
        """All that decides what can follow. Calls with one key are alike."""
        history, checkpoint = self.history, self.history.known.checkpoint
        sends = (
            (it.key, it.is_repeat, it.changes == history.changes) for it in self.under_way.values()
        )
        answers = ((key, self.saves[at]) for key, at in self.answers_of_host.items())
        parts = sends, answers, self.returned, history._leases_of_keys.items()
        unsent = tuple(sorted(KEYS[it] for it in self.unsent))
        files = self.saves[-1], checkpoint and self.saves[checkpoint.position]
        return *(tuple(sorted(it)) for it in parts), unsent, files, self.moves


@pytest.mark.parametrize("kind", [Kind.COMMAND, Kind.PUT])
def test_no_order_repeats_a_key_or_undoes_a_call_that_returned(kind: Kind) -> None:
    waiting, seen, best = [World(kind)], set[object](), (0, 0)
    while waiting:
        for world in waiting.pop().successors():
            world.check()
            if (state := world.state()) not in seen:
                seen.add(state)
                waiting.append(world)
                best = max(best, (world.moves, len(world.returned)))
    assert best == (MOVES, len(set(KEYS)))


def test_an_answer_that_a_sync_has_overtaken_does_not_set_the_checkpoint_back() -> None:
    history = History("0", saved(0))
    command, sync = history.begin(Kind.COMMAND), history.begin(Kind.READ)
    history.end(sync, Known(saved(2).checkpoint))
    history.end(command, saved(1))
    assert history.known == saved(2)


def test_a_process_that_has_ended_since_the_checkpoint_spoils_it() -> None:
    busy = Known(saved(3).checkpoint, LeftBehind(processes=["make"]))
    assert busy.surveyed(LeftBehind()).checkpoint is None
    assert saved(3).surveyed(LeftBehind()) == saved(3)
