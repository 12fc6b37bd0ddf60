"""Puts the events of all processes together, by session, lease and position."""

from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from typing import TypeVar

from .model import Stamps, Step, Tree, apply, is_partway
from .record import Called, Descends, Event, Leased, Left, Merging, Planned, ReadBack, Saved, Seen
from .sessions import split

E = TypeVar("E", bound=Event)
Point = tuple[str, int]
"""A session, or a base, at a position."""


@dataclass
class Tenure:
    """What happened under one lease."""

    leased: Leased
    start: Tree | None = None
    plans: list[Planned] = field(default_factory=list)
    saves: list[Saved] = field(default_factory=list)
    left: bool = False
    successor: "Tenure | None" = None

    @cached_property
    def steps(self) -> list[Step]:
        return [step for plan in self.plans for step in plan.steps]

    @cached_property
    def states(self) -> list[Tree]:
        """The files after none, one, two... of the steps."""
        if self.start is None:
            return []
        states = [self.start]
        for step in self.steps:
            states.append(apply(states[-1], step))
        return states

    def prefixes(self, tree: Tree) -> list[float]:
        """Each number of steps that leaves `tree`, in order. A half is part of a write."""
        whole: list[float] = [count for count, state in enumerate(self.states) if state == tree]
        return whole or [
            count + 0.5
            for count, (state, step) in enumerate(zip(self.states, self.steps, strict=False))
            if is_partway(state, step, tree)
        ]


class History:
    def __init__(self, events: list[Event], complete: bool = True) -> None:
        """`complete` is false if some process's record, or the end of it, is missing."""
        self.complete = complete
        self._by_kind: dict[type[Event], list[Event]] = defaultdict(list)
        for event in events:
            self._by_kind[type(event)].append(event)
        self.origins = {born.session: (born.parent, born.position) for born in self.all(Descends)}

        self.seen: dict[Point, list[Seen]] = defaultdict(list)
        for seen in self.all(Seen):
            self.seen[self.origin((seen.session, seen.position))].append(seen)

        self.keyed: dict[str, list[Called]] = defaultdict(list)
        for call in self.all(Called):
            if call.key:
                self.keyed[call.key].append(call)

        self.leases = _tenures(events)
        self.tenures: dict[str, list[Tenure]] = defaultdict(list)
        for tenure in sorted(self.leases.values(), key=lambda tenure: tenure.leased.epoch):
            earlier = self.tenures[tenure.leased.session]
            if earlier:
                earlier[-1].successor = tenure
            earlier.append(tenure)

        self.stamps = {
            point: [seen.stamps for seen in sightings if seen.stamps]
            for point, sightings in self.seen.items()
        }
        for read in self.all(ReadBack):
            tenure = self.leases[read.lease]
            for save in tenure.saves:
                if save.position is not None and save.steps == read.steps == len(tenure.steps):
                    point = self.origin((tenure.leased.session, save.position))
                    self.stamps.setdefault(point, []).append(read.stamps)

        self._merged: set[Point] = set()
        for merge in self.all(Merging):
            target, before = split(merge.target)
            answers = [call.answer for call in self.keyed[merge.key] if not call.error]
            if all(answer["position"] != before for answer in answers):
                self._merged.add((target, before + 1))

    def all(self, kind: type[E]) -> list[E]:
        return [event for event in self._by_kind[kind] if isinstance(event, kind)]

    def origin(self, point: Point) -> Point:
        """Follows a fork's first position back to the session that wrote it."""
        while (parent := self.origins.get(point[0])) and parent[1] == point[1]:
            point = parent
        return point

    def tree(self, point: Point) -> Tree | None:
        sightings = self.seen.get(self.origin(point))
        return sightings[0].tree if sightings else None

    def mtimes(self, point: Point) -> Stamps | None:
        return next(iter(self.stamps.get(self.origin(point), [])), None)

    def inodes(self, point: Point) -> Stamps | None:
        """The stamps that a mount showed."""
        known = self.stamps.get(self.origin(point), [])
        return next((s for s in known if all(len(stamp) == 3 for stamp in s.values())), None)

    def author(self, point: Point) -> Tenure | None:
        """The lease that must have written a position, if it was one and the record can tell."""
        session, position = point
        earlier = [t for t in self.tenures.get(session, []) if t.leased.position < position]
        if not earlier or point in self._merged:
            return None
        tenure = earlier[-1]
        if self.complete or any((save.position or 0) >= position for save in tenure.saves):
            return tenure
        successor = tenure.successor
        unbroken = successor and successor.leased.epoch == tenure.leased.epoch + 1
        paused = any(save.how == "pause" for save in tenure.saves)
        return tenure if tenure.left and unbroken and not paused else None

    def is_unexplained(self, point: Point) -> bool:
        """Whether a session reached a position although nobody had written to it."""
        session, position = point
        return (
            self.complete
            and session in self.origins
            and point not in self._merged
            and all(t.leased.position >= position for t in self.tenures.get(session, []))
        )


def _tenures(events: list[Event]) -> dict[str, Tenure]:
    tenures: dict[str, Tenure] = {}
    for event in events:
        match event:
            case Leased():
                tenures[event.lease] = Tenure(event)
            case Seen() if event.lease:
                tenures[event.lease].start = event.tree
            case Planned():
                tenures[event.lease].plans.append(event)
            case Saved():
                tenures[event.lease].saves.append(event)
            case Left():
                tenures[event.lease].left = True
    return tenures
