"""Checks what a sealed session promises: nobody hears of a sync that a crash can undo."""

from .history import History
from .record import Recovered, Told
from .verdict import Verdict, Verdicts

SEALED_SUFFIX = "a sealed lease loses only a suffix"


def told_by(way: str) -> str:
    return f"saved if told by {way}"


def gates(history: History) -> Verdicts:
    recovered = {it.lease: it for it in history.all(Recovered)}
    for found in recovered.values():
        is_prefix = found.steps is not None and found.steps >= found.steps_before
        yield Verdict(SEALED_SUFFIX, is_prefix, str(found))
    for told in (told for told in history.all(Told) if told.lease in recovered):
        found = recovered[told.lease]
        evidence = f"{told.lease} told of step {told.step}, and {found.position} has {found.steps}"
        yield Verdict(told_by(told.way), (found.steps or 0) >= told.step, evidence)
