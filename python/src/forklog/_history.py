"""What a workspace's calls have made known of its lease, and whose each key is. It does no I/O.

Whatever is not known forbids a move, so a change makes all unknown unless its answer says
otherwise. A key belongs to its first send. Only the host of that lease knows the key, and a repeat
gets the answer of that time, which says nothing of the present.
"""

import dataclasses
import enum
from collections.abc import Iterable

from .errors import Fenced
from .models import LeftBehind, Point


class Kind(enum.Enum):
    READ = "it changes nothing"
    PUT = "it changes only files, and does the same again if it is repeated"
    COMMAND = "it may do anything"
    PAUSE = "it ends the lease, and with it every other call"


@dataclasses.dataclass(frozen=True)
class Known:
    """What a client knows of its lease, as of the last of its calls that has returned."""

    checkpoint: Point | None = None
    """It has every command and `put` that has returned."""
    left_behind: LeftBehind | None = None

    def surveyed(self, found: LeftBehind) -> "Known":
        """A process that has ended since the checkpoint may have written after it."""
        return Known(self.checkpoint if found == self.left_behind else None, found)


@dataclasses.dataclass(frozen=True, eq=False)
class Send:
    """One try of a call."""

    kind: Kind
    key: str | None
    is_repeat: bool
    changes: int | None
    """How many changes had begun, with itself, unless another was under way."""


class History:
    def __init__(self, lease: str, known: Known) -> None:
        self.known = known
        self.changes = 0
        """How many have begun."""
        self._lease = lease
        self._leases_of_keys: dict[tuple[Kind, str], str] = {}
        self._under_way: set[Send] = set()
        self._newest_save = known.checkpoint

    def begin(self, kind: Kind, key: str | None = None) -> Send:
        """Raises `Fenced` for a key that the present lease would take for a new one."""
        first = None if key is None else self._leases_of_keys.get((kind, key))
        if first not in (None, self._lease):
            hint = "it may have applied there, so look at the files before you use another key"
            raise Fenced(f"the key {key!r} was used under {first}, which has moved since", hint)
        if key is not None:
            self._leases_of_keys[kind, key] = self._lease
        is_alone = all(it.kind is Kind.READ for it in self._under_way)
        self.changes += kind is not Kind.READ
        send = Send(kind, key, first is not None, self.changes if is_alone else None)
        self._under_way.add(send)
        return send

    def end(self, send: Send, answer: Known, *, keeps_key: bool = True) -> None:
        """Takes what its answer says. A key that no caller knows need not be kept."""
        if send not in self._under_way:
            return
        self._under_way.remove(send)
        if send.key is not None and not keeps_key:
            del self._leases_of_keys[send.kind, send.key]
        if answer.checkpoint is not None:
            saves = filter(None, (answer.checkpoint, self._newest_save))
            self._newest_save = max(saves, key=lambda it: it.position)
        is_current = send.changes == self.changes and not send.is_repeat
        checkpoint = answer.checkpoint and self._newest_save
        if send.kind in (Kind.READ, Kind.PAUSE):
            if is_current and checkpoint:
                self.known = Known(checkpoint, answer.left_behind or self.known.left_behind)
        elif not is_current:
            self.known = Known()
        elif send.kind is Kind.PUT:
            self.known = Known(checkpoint, self.known.left_behind)
        else:
            self.known = Known(checkpoint, answer.left_behind)

    def go_on(self, lease: str, known: Known, undone: Iterable[Send]) -> None:
        """A move voids all that is under way. The keys that were first sent in `undone` are new."""
        for send in undone:
            if send.key is not None and not send.is_repeat:
                self._leases_of_keys.pop((send.kind, send.key), None)
        self._under_way.clear()
        self._lease, self.known, self._newest_save = lease, known, known.checkpoint
