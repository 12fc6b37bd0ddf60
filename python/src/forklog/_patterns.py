"""Matches a path against all the rules of a build's context at once, with no backtracking.

Each part of each rule has a bit, and so does each rule's end. A bit is set while the path so far
has matched all that comes before it in its rule. The server's `ContextFilter` does the same.
"""

import os
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

Rules = Sequence[Mapping[str, Any]]


class _Place(NamedTuple):
    name: str
    below: int
    """The bits that are set after the name and a slash."""
    applied: int = 0
    """The ends of the rules that apply here."""
    is_kept: bool = True
    is_matched: bool = False


class Filter:
    def __init__(self, rules: Rules) -> None:
        self._masks: dict[str, int] = defaultdict(int)
        self._ranges: dict[range, int] = defaultdict(int)
        self._takers: dict[str, int] = {}
        bit = 1
        for rule in rules:
            for part in [*rule["parts"], "end"]:
                self._masks["sending"] |= bit if rule["send"] else 0
                if isinstance(part, str):
                    self._masks[part] |= bit
                else:
                    for start, end in part["one_of"]:
                        self._ranges[range(start, end)] |= bit
                bit <<= 1
        self._optional = self._masks["name"] | self._masks["path"] | self._masks["directories"]
        # It leads to the last path that was asked about, which shares most names with the next.
        self._way = [_Place("", self._closed(self._masks["end"] << 1 | 1))]

    def sends(self, path: str, is_directory: bool) -> bool:
        """It also holds for an ignored directory in which something may be kept."""
        place = self._follow(path)
        return place.is_kept or (is_directory and bool(place.below & self._masks["sending"]))

    def names(self, path: str) -> bool:
        """Whether a rule that sends matches the path itself, or may match one below it."""
        place = self._follow(path)
        return place.is_matched or bool(place.below & self._masks["sending"])

    def _follow(self, path: str) -> _Place:
        names = os.fsencode(path).decode(errors="replace").split("/")
        for depth, name in enumerate(names, 1):
            if depth == len(self._way) or self._way[depth].name != name:
                self._way[depth:] = [self._enter(self._way[depth - 1], name)]
        return self._way[len(names)]

    def _enter(self, directory: _Place, name: str) -> _Place:
        state, applied, is_kept = directory.below, directory.applied, True
        for character in name:
            state = self._step(state, character)
        ends, sending = state & self._masks["end"], self._masks["sending"]
        left = applied | ends
        while bit := left & -left:
            if not (sending & bit and is_kept):
                applied, is_kept = applied | bit, bool(sending & bit)
            left ^= bit
        return _Place(name, self._step(state, "/"), applied, is_kept, bool(ends & sending))

    def _step(self, state: int, character: str) -> int:
        if (takers := self._takers.get(character)) is None:
            takers = 0
            for codes, bits in self._ranges.items():
                takers |= bits if ord(character) in codes else 0
            self._takers[character] = takers
        masks = self._masks
        may_end_here = masks["path"] | masks["directories" if character == "/" else "name"]
        reached = self._closed((state & takers) << 1 | state & may_end_here)
        return reached | state & masks["directories"]

    def _closed(self, state: int) -> int:
        """Adding a bit to a run of parts that may be empty carries it to the end of that run."""
        return state | ((state & self._optional) + self._optional) ^ self._optional
