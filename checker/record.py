"""The events of a run, and the JSON lines that keep them.

A change is recorded, durably, before it is tried. So a process that loses power leaves a record
that still explains everything it did.
"""

import errno
import json
import os
import time
import uuid
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .model import Node, Stamps, Step, Tree

Answer = dict[str, Any]


@dataclass
class Event:
    clock: str = field(default="", kw_only=True)
    """Times can be compared only between events with the same clock."""
    at: float = field(default=0.0, kw_only=True)

    def ended_before(self, clock: str, moment: float) -> bool:
        return self.clock == clock and self.at < moment


@dataclass
class Called(Event):
    """A command and its answer."""

    args: list[str]
    key: str | None
    exit: int
    answer: Answer
    began: float = 0.0
    way: str = ""
    """The command line, or one of the SDK's clients."""

    @property
    def error(self) -> str | None:
        return str(self.answer["error"]["kind"]) if "error" in self.answer else None


@dataclass
class Descends(Event):
    """A session began as `parent`, a session or a base, was at `position`."""

    session: str
    parent: str
    position: int


@dataclass
class Leased(Event):
    session: str
    lease: str
    epoch: int
    position: int
    host: str = ""
    began: float = 0.0
    """When it was first asked for."""


@dataclass
class Seen(Event):
    """The files of a session or a base at a position, and the lease if a new mount showed them."""

    session: str
    position: int
    tree: Tree
    lease: str | None = None
    stamps: Stamps = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.tree = {path: Node(*node) for path, node in self.tree.items()}


@dataclass
class Head(Event):
    """A resume, fork or export that asked for the newest position got this one."""

    session: str
    position: int
    began: float


@dataclass
class Planned(Event):
    """Steps that a lease's holder is about to take, in order."""

    lease: str
    steps: list[Step]

    def __post_init__(self) -> None:
        self.steps = [Step(*step) for step in self.steps]


@dataclass
class Saved(Event):
    """A call said that the first `steps` steps under a lease are saved."""

    lease: str
    how: str
    steps: int
    position: int | None = None
    began: float = 0.0


@dataclass
class ReadBack(Event):
    """What a holder read in its own mount after `steps` steps."""

    lease: str
    steps: int
    tree: Tree
    stamps: Stamps = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.tree = {path: Node(*node) for path, node in self.tree.items()}


@dataclass
class Reread(Event):
    """Whether `cat` gave the same part of a file as an export of its position."""

    command: list[str]
    same: bool


@dataclass
class MountFailed(Event):
    lease: str
    doing: str
    errno: str


@dataclass
class Revived(Event):
    """A mount that had failed took a change."""

    lease: str


@dataclass
class Left(Event):
    """The holder will take no more steps."""

    lease: str


@dataclass
class Discarding(Event):
    """A session is about to be trimmed, or deleted if `before` is None."""

    session: str
    before: int | None
    force: bool = False


@dataclass
class Merging(Event):
    """A merge is about to be asked for. Each side is `S@P`. Answers are the calls with `key`."""

    key: str
    ancestor: str
    source: str
    target: str
    policy: dict[str, str] = field(default_factory=dict)
    excluded: list[str] = field(default_factory=list)
    """If the merge that made `ancestor` one excluded paths: its glob, and its own ancestor."""


@dataclass
class Counted(Event):
    """Something that a repeated key must not have changed, and what it was found to be."""

    what: str
    expected: int
    found: int


@dataclass
class Compared(Event):
    """Two views that `promise` says are the same, of something that the model does not follow."""

    promise: str
    what: str
    expected: dict[str, list[Any]]
    found: dict[str, list[Any]]


@dataclass
class Ran(Event):
    """A command in a lease's sandbox, which undisturbed gives the exit code and output `expected`.

    If it gave no exit code, `outcome` has the kind of error instead.
    """

    promise: str
    lease: str
    script: str
    expected: Answer
    outcome: Answer
    began: float = 0.0


@dataclass
class Limited(Event):
    """A command with a time limit, whose call `took` so long, and whose clock `waited` so long.

    If it would never have ended, its processes `lived` for so many whole seconds.
    """

    lease: str
    script: str
    limit: float
    outcome: Answer
    waited: float
    began: float
    took: float
    lived: int | None = None


@dataclass
class Tallied(Event):
    """How often each key's command ran, by the saved files. Those in `saved` must be there."""

    lease: str
    saved: list[str]
    runs: dict[str, int]


@dataclass
class Made(Event):
    """A base was made of files with these sums, and `promise` says that it keeps them."""

    promise: str
    base: str
    sums: dict[str, list[str]]


@dataclass
class Read(Event):
    """The sums of the files that a base was found to have."""

    base: str
    sums: dict[str, list[str]]


@dataclass
class Termed(Event):
    """A lease was given a time to live."""

    lease: str
    seconds: float


@dataclass
class Expired(Event):
    """A lease that nobody renewed took `steps` steps, and was then `fenced` at `position`."""

    lease: str
    steps: int
    position: int | None


@dataclass
class Raced(Event):
    """Processes raced in a mount. These are their counts as of a save, and in a later fork."""

    lease: str
    operations: dict[str, int]
    saved: list[int]
    kept: list[int]
    orders: dict[str, list[int]] = field(default_factory=dict)
    """For some positions, the count that was last stored and the one that was last written."""


@dataclass
class Silenced(Event):
    """The host of a lease has been frozen or dead since `began`."""

    session: str
    lease: str
    began: float


@dataclass
class Stranded(Event):
    """A lease that had moved was asked for, since `began`, on the cut-off side of a partition."""

    lease: str
    began: float


@dataclass
class Got(Event):
    """What `get` gave of a file that was being rewritten: each version, and its count of blocks."""

    lease: str
    in_place: bool
    runs: list[list[int]]


@dataclass
class Told(Event):
    """The last step that a sealed lease's program told of on one way out, after syncing it."""

    lease: str
    way: str
    step: int


@dataclass
class Recovered(Event):
    """What the next holder found of a sealed lease's steps, which began after `steps_before`.

    `steps` is `None` if the files, whose `sums` these are, are no prefix of the program's work.
    """

    lease: str
    position: str
    steps_before: int
    steps: int | None
    sums: dict[str, list[str]]


@dataclass
class Drained(Event):
    """A host has been draining since `began`."""

    host: str
    began: float


@dataclass
class Spread(Event):
    """Where the cluster put the children of one fork, while every host was sound."""

    hosts: list[str]


@dataclass
class Fault(Event):
    kind: str
    nodes: list[str]
    seconds: float
    struck: bool
    began: float = 0.0


@dataclass
class Overloaded(Event):
    """The store has been too slow since `began`, which was a quarter of the way into the run."""

    began: float


@dataclass
class Signalled(Event):
    """A running host that was not frozen was sent a signal, and has had time to act on it."""

    host: str
    signal: str
    heard: bool


@dataclass
class Sampled(Event):
    """What a node was using at one moment of a soak."""

    node: str
    values: dict[str, float]
    pid: int | None = None


@dataclass
class Broken(Event):
    """A node died by itself, the cluster did not recover, or the checker itself failed."""

    what: str


_KINDS = {kind.__name__: kind for kind in Event.__subclasses__()}


class Recorder:
    """Appends events to a new file. Processes that share `clock` must be on one machine."""

    def __init__(self, directory: Path, name: str, clock: str) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        path = directory / f"{name}-{uuid.uuid4().hex[:8]}.jsonl"
        self._file = path.open("ab", buffering=0)
        self._clock = clock
        for parent in (directory, directory.parent):
            descriptor = os.open(parent, os.O_RDONLY)
            os.fsync(descriptor)
            os.close(descriptor)

    def add(self, event: Event) -> None:
        event.clock, event.at = self._clock, time.monotonic()
        line = json.dumps({"event": type(event).__name__, **vars(event)}, separators=(",", ":"))
        if self._file.write(line.encode() + b"\n") <= len(line):
            raise OSError(errno.ENOSPC, "the record is cut short")
        if isinstance(event, Planned | Discarding | Merging):
            os.fdatasync(self._file.fileno())


def load(directories: list[Path]) -> list[Event]:
    """Reads every record under the directories. Of copies of one, it takes the longest."""
    paths = [path for directory in directories for path in directory.rglob("*.jsonl")]
    longest = {path.name: path for path in sorted(paths, key=lambda path: path.stat().st_size)}
    events = []
    for _, path in sorted(longest.items()):
        # A power loss can leave half a line, or zeros, after the last durable one.
        for line in path.read_bytes().partition(b"\0")[0].split(b"\n")[:-1]:
            fields = json.loads(line)
            events.append(_KINDS[fields.pop("event")](**fields))
    return events
