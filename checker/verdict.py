"""What a check concludes about one thing that it could judge."""

from collections.abc import Iterator
from typing import NamedTuple


class Verdict(NamedTuple):
    promise: str
    kept: bool
    evidence: str


Verdicts = Iterator[Verdict]
