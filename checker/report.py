"""Sums up a history: the faults that struck, what was checked, and every breach."""

import re
from collections import Counter

from .checks import PROMISES, UNDER_OWN_FAULTS, judge
from .history import History
from .record import Called, Fault, Overloaded, Planned, Raced, Recovered, Sampled, Saved
from .soak import levels_off

_SHOWN_OF_A_KIND = 2
"""So that a frequent breach does not bury a rare one. Those of a kind differ only in numbers."""
_RECOVERED = 0.25
"""The other faults go on, and can make one quarter of a run much slower than another."""


def report(history: History, required: tuple[str, ...] = ()) -> bool:
    """Prints the summary, and says whether every promise was both exercised and kept."""
    faults = history.all(Fault)
    struck = Counter(fault.kind for fault in faults if fault.struck)
    print(f"faults that struck: {struck.total()} of {len(faults)} injected")
    for kind, count in sorted(struck.items()):
        print(f"  {kind:28}{count:8}")

    calls = Counter(call.way for call in history.all(Called))
    taken = Counter(step.op for plan in history.all(Planned) for step in plan.steps)
    raced = sum((Counter(race.operations) for race in history.all(Raced)), Counter[str]())
    for title, counts in (("calls", calls), ("file operations", taken), ("in races", raced)):
        print(f"{title}: {counts.total()}", end=" ")
        print(f"({', '.join(f'{count} {name}' for name, count in counts.most_common())})")
    if recovered := history.all(Recovered):
        steps = sum(it.steps - it.steps_before for it in recovered if it.steps)
        print(f"steps that sealed leases saved: {steps}")

    promises = required or PROMISES + (UNDER_OWN_FAULTS if faults else ())
    checked: Counter[str] = Counter(dict.fromkeys(promises, 0))
    broken: Counter[str] = Counter()
    shown: Counter[str] = Counter()
    for verdict in judge(history):
        checked[verdict.promise] += 1
        if not verdict.kept:
            broken[verdict.promise] += 1
            kind = verdict.promise + re.sub(r"[0-9a-f\W]", "", verdict.evidence)
            shown[kind] += 1
            if shown[kind] <= _SHOWN_OF_A_KIND:
                print(f"BREACH of '{verdict.promise}': {verdict.evidence}")

    print(f"{'promise':40}{'checked':>8}{'broken':>8}")
    for promise, count in checked.items():
        note = "" if count else "  NEVER EXERCISED"
        print(f"  {promise:38}{count:8}{broken[promise]:8}{note}")
    passed = not broken and all(checked.values())
    if samples := history.all(Sampled):
        passed &= levels_off(samples)
    for overload in history.all(Overloaded):
        passed &= recovers(overload, history.all(Saved))
    print("passed" if passed else "FAILED")
    return passed


def recovers(overload: Overloaded, saves: list[Saved]) -> bool:
    """Whether saves went on while the store was too slow, and picked up again afterwards."""
    quarter = (overload.at - overload.began) / 2
    counts = Counter((save.at - overload.began) // quarter + 1 for save in saves)
    before, first, second, after = (counts[number] for number in range(4))
    recovered = min(first, second) > 0 and after >= _RECOVERED * before
    note = "" if recovered else "  DOES NOT RECOVER"
    print(f"saves before, during and after the overload: {before}, {first + second}, {after}{note}")
    return recovered
