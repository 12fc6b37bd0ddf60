"""What a command printed and how it ended, whether it ran on this machine or another."""

import subprocess
from collections.abc import Callable, Mapping, Sequence
from typing import IO, Any, TypeVar

from ._config import StrPath
from .errors import Fenced, Invalid, TimedOut, Usage, from_json
from .models import LeftBehind, Point

OUTPUT_BYTES_MAX = 16 << 20
U = TypeVar("U", bound=Usage)


class CompletedCommand(subprocess.CompletedProcess[bytes], Usage):
    """A command that ran to its own end, under a lease that was not known to be lost."""

    truncated: bool = False
    """Whether a part of `stdout` or `stderr` was left out."""
    signal: int | None = None
    """The signal that killed its first process. `returncode` is then 128 more."""
    out_of_memory: bool = False
    """Whether it failed, and one of its processes was killed for the lease's memory."""
    output_open: bool = False
    """Whether a background process still had its streams 2 s after its exit. What that writes
    later is dropped."""


def gap(dropped: int) -> bytes:
    """What stands in a stream for bytes that are left out."""
    return b"\n[forklog left out %d bytes]\n" % dropped if dropped else b""


class Output:
    """A stream, of which the first and the last bytes are kept."""

    def __init__(self, limit: int) -> None:
        self._head, self._tail = bytearray(), bytearray()
        self._head_max, self._tail_max = limit // 2, limit - limit // 2
        # A full tail is a ring, and its oldest byte is here. A buffer that lost its front and
        # grew at its back would copy each byte about eight times.
        self._oldest = 0
        self.dropped = 0

    def __len__(self) -> int:
        return len(self._head) + self.dropped + len(self._tail)

    def __bytes__(self) -> bytes:
        older, newer = self._tail[self._oldest :], self._tail[: self._oldest]
        return b"".join((self._head, gap(self.dropped), older, newer))

    def add(self, part: bytes) -> None:
        for kept, most in (self._head, self._head_max), (self._tail, self._tail_max):
            room = most - len(kept)
            kept += part[:room]
            part = part[room:]
        self.dropped += len(part)
        part = part[max(len(part) - self._tail_max, 0) :]
        while part:
            count = min(len(part), self._tail_max - self._oldest)
            self._tail[self._oldest : self._oldest + count] = part[:count]
            part, self._oldest = part[count:], (self._oldest + count) % self._tail_max

    def skip_to(self, offset: int) -> None:
        """Counts the bytes before `offset` that never came. There is only ever one gap."""
        if offset > len(self):
            self._tail_max += self._head_max - len(self._head)
            self._head_max = len(self._head)
            self._tail.clear()
            self._oldest = 0
            self.dropped = offset - len(self._head)


class OutputFile:
    """An `on_output` that keeps `stdout` up to a limit, and only that of a command's last try."""

    def __init__(self, file: IO[bytes], limit: int) -> None:
        self._file, self._limit = file, limit

    def __call__(self, stream: str, data: bytes) -> None:
        if stream == "stdout" and self._file.tell() <= self._limit:
            self._file.write(data)

    def rewind(self) -> None:
        self._file.seek(0)
        self._file.truncate()


class OneTry:
    """Sees to it that an `on_output` is left with the output of only one try of its command."""

    def __init__(self, on_output: Callable[[Any, bytes], object]) -> None:
        self._on_output, self._has_output = on_output, False
        self._rewind: Callable[[], object] | None = getattr(on_output, "rewind", None)

    def __call__(self, stream: str, data: bytes) -> None:
        self._has_output = True
        self._on_output(stream, data)

    @property
    def can_begin(self) -> bool:
        return not self._has_output or self._rewind is not None

    def begin(self) -> None:
        if not self._has_output:
            return
        if self._rewind is None:
            raise Fenced(
                "a move has undone the command, after `on_output` had got some of its output",
                "run it again, or give `on_output` a method `rewind` that drops what it has got",
            )
        self._rewind()
        self._has_output = False


def check_limits(time_limit: float | None, output_limit: int) -> None:
    if output_limit < 0:
        raise Invalid(f"an output limit cannot be {output_limit}")
    if time_limit is not None and time_limit <= 0:
        raise TimedOut("no time was left to start the command")


def conclude(
    words: Sequence[StrPath],
    outcome: Mapping[str, Any],
    stdout: Output,
    stderr: Output,
    time_limit: float | None,
) -> CompletedCommand:
    """Raises unless the command has an exit code of its own."""
    truncated = bool(stdout.dropped or stderr.dropped)
    if "error" in outcome:
        raise from_json(outcome["error"])
    if outcome.get("timed_out"):
        message = f"the command was killed after {time_limit} s"
        raise _measured(TimedOut(message, bytes(stdout), bytes(stderr), truncated), outcome)
    done = CompletedCommand(words, outcome["exit"], bytes(stdout), bytes(stderr))
    done.truncated = truncated
    done.signal = outcome.get("signal")
    done.out_of_memory = outcome.get("out_of_memory", False)
    done.output_open = outcome.get("output_open", False)
    return _measured(done, outcome)


def _measured(ending: U, outcome: Mapping[str, Any]) -> U:
    ending.waited_seconds = outcome.get("waited_seconds", 0.0)
    ending.outage_seconds = outcome.get("outage_seconds", 0.0)
    ending.lease_outage_seconds = outcome.get("lease_outage_seconds", 0.0)
    ending.cpu_seconds = outcome.get("cpu_seconds")
    ending.throttled_seconds = outcome.get("throttled_seconds")
    ending.read_seconds = outcome.get("read_seconds")
    ending.save_seconds = outcome.get("save_seconds")
    ending.peak_memory_bytes = outcome.get("peak_memory_bytes")
    ending.memory_kills = outcome.get("memory_kills", 0)
    ending.first_ended = outcome.get("first_ended", False)
    if "position" in outcome:
        ending.checkpoint = Point(session=outcome["session"], position=outcome["position"])
    ending.processes = outcome.get("processes")
    if left_behind := outcome.get("left_behind"):
        ending.left_behind = LeftBehind(**left_behind)
    ending.sync_seconds = outcome.get("sync_seconds", 0.0)
    ending.draining = outcome.get("draining", False)
    return ending
