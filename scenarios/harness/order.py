"""Starts the slowest tests first, so that no long one is left to run alone at the end.

As a program, it reads the steps' logs and prints a new scenarios/slowest.txt.
"""

import re
import sys
from pathlib import Path

import pytest

SLOWEST = Path(__file__).parents[1] / "slowest.txt"


def put_slowest_first(items: list[pytest.Item], workers: int) -> None:
    """A test that is not listed keeps its place among the rest, so a stale list costs only time."""
    ranks = {name: rank for rank, name in enumerate(SLOWEST.read_text().split())}
    items.sort(key=lambda item: ranks.get(item.nodeid.partition("[")[0], len(ranks)))
    # Each worker is handed two tests at the start, so a slow one is paired with one of the last.
    for place in range(1, min(2 * workers, len(items)), 2):
        items.insert(place, items.pop())


if __name__ == "__main__":
    calls = re.findall(r"^([\d.]+)s call +([^[\n]+)", sys.stdin.read(), re.MULTILINE)
    calls.sort(key=lambda call: -float(call[0]))
    print("\n".join(dict.fromkeys(name for _, name in calls)))
