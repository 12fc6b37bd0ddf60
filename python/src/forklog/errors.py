"""One exception for each kind of error, sorted by what the caller should do next."""

from typing import ClassVar


class ForklogError(Exception):
    """Any failure of a call."""

    kind: ClassVar[str] = "internal"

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
    """The lease was lost, with the writes after its last save. Resume again."""

    kind = "fenced"
    position: int | None = None
    """From `sync` and `pause`, the last position saved under the lease."""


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


BY_KIND = {error.kind: error for error in ForklogError.__subclasses__()}
