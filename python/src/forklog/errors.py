"""One exception for each kind of error, sorted by what the caller should do next."""

import copy
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any, ClassVar, TypeVar

if TYPE_CHECKING:
    from .models import LeftBehind, Point

E = TypeVar("E", bound=Exception)


class ForklogError(Exception):
    """Any failure of a call."""

    kind: ClassVar[str] = "internal"
    code: str | None = None
    """Tells apart some errors of one kind. Unlike the message, it is never reworded."""
    _last_refusal: int | None = None
    _queued: Mapping[str, int] | None = None
    _has_queued = False
    _is_answer = False

    def __init__(self, message: str, hint: str | None = None) -> None:
        super().__init__(message, hint)
        self.message = message
        self.hint = hint

    def __str__(self) -> str:
        return f"{self.message} ({self.hint})" if self.hint else self.message


class Internal(ForklogError):
    """A bug. Report it."""

    kind = "internal"


class Corrupt(ForklogError):
    """Stored data is damaged. Tell an operator."""

    kind = "corrupt"


class Invalid(ForklogError):
    """Malformed or past a limit. Change the request."""

    kind = "invalid"


class Held(ForklogError):
    """A host holds the session. Wait, take it over, or name `S@saved`."""

    kind = "held"


class Fenced(ForklogError):
    """The lease was lost, with the writes after its last save. Fork a checkpoint, or resume."""

    kind = "fenced"
    position: int | None = None
    """From `sync` and `pause`, the last position saved under the lease."""
    cause: str | None = None
    """Why the lease ended, such as `"host_lost"` or `"drained"`, if a server said."""


class NotFound(ForklogError):
    """No such base, session, position, host or path."""

    kind = "not_found"


class Trimmed(ForklogError):
    """The position is no longer retained."""

    kind = "trimmed"


class KeyReused(ForklogError):
    """The key was first used with another request."""

    kind = "key_reused"


class Denied(ForklogError):
    """The token does not allow this."""

    kind = "denied"


class Unavailable(ForklogError):
    """Out of reach or overloaded, and the outcome is unknown. Call again with `key`."""

    kind = "unavailable"
    key: str | None = None
    _silent_seconds = 0.0


class Interrupted(ForklogError):
    """An outage or a fault of the host cut a command short. Do not score it. Its key is used up."""

    kind = "interrupted"


class Usage:
    """What a command took, however it ended."""

    waited_seconds: float = 0.0
    """For how long stalls stopped the clock of its time limit."""
    outage_seconds: float = 0.0
    """The same, or for how long its calls were failing or held up, if that is longer."""
    lease_outage_seconds: float = 0.0
    """For how long its lease has been stalled since it began, between commands too."""
    cpu_seconds: float | None = None
    """The CPU time of its processes, apart from those that outlive it."""
    throttled_seconds: float | None = None
    """For how long the limit on cores held its lease's container back while it ran."""
    read_seconds: float | None = None
    """For how long any program of its lease waited for data that the host did not have at hand."""
    save_seconds: float | None = None
    """For how long any program of its lease waited for a save, in `fsync` or for room to write."""
    peak_memory_bytes: int | None = None
    """The most that the lease's container has used so far, with its cached files."""
    checkpoint: "Point | None" = None
    """With `sync=True`, a saved point that has all its writes."""
    processes: int | None = None
    """With `sync=True`, how many processes were still running. No checkpoint has them."""
    sync_seconds: float = 0.0
    """With `sync=True`, for how long its outcome waited for the save."""
    left_behind: "LeftBehind | None" = None
    """With `sync=True`, all that the lease has and the checkpoint lacks."""
    draining: bool = False
    """Whether its host has given notice of a drain."""
    memory_kills: int = 0
    """How many processes of its lease were killed for memory while it ran, its own included."""
    first_ended: bool = False
    """Whether the service that was its lease's process 1 had ended by the time that it did."""


class TimedOut(TimeoutError, Usage):
    """A command reached its time limit and was killed. This holds its output so far."""

    def __init__(
        self, message: str, stdout: bytes = b"", stderr: bytes = b"", truncated: bool = False
    ) -> None:
        super().__init__(message)
        self.stdout = stdout
        self.stderr = stderr
        self.truncated = truncated


BY_KIND = {error.kind: error for error in ForklogError.__subclasses__()}


def afresh(failure: E) -> E:
    """A copy to raise. Raising one object twice can chain it to itself, which hangs `rich`."""
    fresh = copy.copy(failure)
    fresh.__cause__ = failure.__cause__
    return fresh.with_traceback(failure.__traceback__)


def from_json(error: Mapping[str, Any]) -> ForklogError:
    """Makes an exception of the `error` object that servers and the command line give."""
    failure = BY_KIND.get(error["kind"], Internal)(error["message"], error.get("hint"))
    failure.code = error.get("code")
    failure._last_refusal = error.get("last_refusal")
    failure._queued = error.get("queued")
    failure._is_answer = True
    if isinstance(failure, Fenced):
        failure.position = error.get("position")
        failure.cause = error.get("cause")
    return failure
