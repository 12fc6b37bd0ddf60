"""Judges histories that are made by hand."""

from checker.checks import judge
from checker.history import History
from checker.record import Called, Event, Fault, Head


def in_order(*events: Event) -> list[Event]:
    """Puts the events a second apart, on one machine's clock unless they name another."""
    for second, event in enumerate(events):
        event.clock, event.at = event.clock or "here", second
        if isinstance(event, Head | Called | Fault):
            event.began = second - 0.5
    return list(events)


def broken(*events: Event, complete: bool = True) -> set[str]:
    verdicts = list(judge(History(in_order(*events), complete)))
    assert verdicts
    return {verdict.promise for verdict in verdicts if not verdict.kept}
