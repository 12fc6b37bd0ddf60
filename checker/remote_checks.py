"""Checks the calls that a server passes on to a host: `sync`, `exec`, `put` and `get`."""

from collections import defaultdict
from typing import NamedTuple

from .history import History
from .record import Called, Got, Ran, Stranded
from .remote import OWN_RESULT, WHOLE_ROOT
from .verdict import Verdict, Verdicts
from .versions import BLOCKS

FINAL = "fenced is final"
FINAL_APART = "fenced is final in a partition"
ONE_VERSION = "get is one version"


class _Asked(NamedTuple):
    call: Called | Ran
    error: str | None
    may_succeed: bool
    """A paused lease is `fenced` too, and pausing it again rightly succeeds."""


def finality(history: History) -> Verdicts:
    """Once any server has said `fenced`, no call for that lease that begins later succeeds."""
    asked = defaultdict(list)
    for made in history.all(Called):
        if made.args[0] in ("sync", "pause", "renew", "put", "get"):
            asked[made.args[1]].append(_Asked(made, made.error, made.args[0] == "pause"))
    for ran in (ran for ran in history.all(Ran) if ran.promise in (OWN_RESULT, WHOLE_ROOT)):
        asked[ran.lease].append(_Asked(ran, ran.outcome.get("error"), False))
    stranded = {it.lease: it for it in history.all(Stranded)}
    for lease, calls in asked.items():
        refusals = [it.call for it in calls if it.error == "fenced"]
        for call, error, _ in (it for it in calls if not it.may_succeed):
            if first := next((r for r in refusals if r.ended_before(call.clock, call.began)), None):
                is_apart = (
                    lease in stranded and stranded[lease].began < call.at < stranded[lease].at
                )
                kept = error not in (None, "timed_out")
                yield Verdict(FINAL_APART if is_apart else FINAL, kept, f"{call} after {first}")


def versions(history: History) -> Verdicts:
    """A file that is overwritten from its start can only ever have the newer version first."""
    for got in history.all(Got):
        numbers = [number for number, _ in got.runs]
        is_whole = sum(count for _, count in got.runs) == BLOCKS and min(numbers) >= 0
        is_midway = got.in_place and len(numbers) == 2 and numbers[0] == numbers[1] + 1
        yield Verdict(ONE_VERSION, is_whole and (len(numbers) == 1 or is_midway), str(got))
