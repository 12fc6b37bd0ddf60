"""The Python client counts what its calls have lost as the Rust client does."""

from pathlib import Path

import pytest

from forklog._stalls import Attempts, Delay, Stalls

FILE = Path(__file__).parents[2] / "crates/client/tests/delays.txt"
TRACES = [it for it in FILE.read_text().splitlines() if it and not it.startswith("#")]


@pytest.mark.parametrize("trace", TRACES)
def test_a_trace_gives_its_figures(trace: str) -> None:
    calls, figures = trace.split(" = ")
    failing, held, now = Stalls(), Stalls(), 0.0

    def note(seconds: float, delay: Delay) -> None:
        held.add(seconds, now)
        if delay is Delay.FAILING:
            failing.add(seconds, now)

    for call in calls.split(" | "):
        attempts = Attempts(note)
        for began, ended, how, stalled in map(str.split, call.split(", ")):
            attempts.begin(now := float(began))
            attempts.end(now := float(ended), float(stalled), has_failed=how == "failed")
    assert [failing.seconds, held.seconds] == [float(it) for it in figures.split()]
