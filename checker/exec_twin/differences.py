"""The only ways in which forklog may differ from Docker: those that its manual lists."""

from dataclasses import dataclass
from pathlib import Path

from .command import Result

MANUAL = Path(__file__).parents[2] / "docs/containers.md"


@dataclass(frozen=True)
class Listed:
    words: str
    """How the manual says it. A test holds the manual to this."""
    result: Result
    """What forklog must then give, if it does not give Docker's result."""


LISTED: dict[str, Listed] = {}
"""By the name of the command that shows each."""
