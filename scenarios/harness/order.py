"""Starts the slowest tests first, so that no long one is left to run alone at the end.

As a program, it reads the log of the step `scenarios` and prints a new scenarios/slowest.txt.
"""

import re
import sys
from pathlib import Path

import pytest

SLOWEST = Path(__file__).parents[1] / "slowest.txt"


def put_slowest_first(items: list[pytest.Item]) -> None:
    """A test that is not listed keeps its place among the rest, so a stale list costs only time."""
    ranks = {name: rank for rank, name in enumerate(SLOWEST.read_text().split())}
    items.sort(key=lambda item: ranks.get(item.nodeid.partition("[")[0], len(ranks)))


if __name__ == "__main__":
    names = re.findall(r"^[\d.]+s call +(?:scenarios/)?([^[\n]+)", sys.stdin.read(), re.MULTILINE)
    print("\n".join(dict.fromkeys(names)))
