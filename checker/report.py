"""Sums up a history: the faults that struck, what was checked, and every breach."""

import re
from collections import Counter

from .checks import PROMISES, judge
from .history import History
from .record import Called, Fault, Planned, Sampled
from .soak import levels_off

_SHOWN_OF_A_KIND = 2
"""So that a frequent breach does not bury a rare one. Those of a kind differ only in numbers."""


def report(history: History) -> bool:
    """Prints the summary, and says whether every promise was both exercised and kept."""
    faults = history.all(Fault)
    struck = Counter(fault.kind for fault in faults if fault.struck)
    print(f"faults that struck: {struck.total()} of {len(faults)} injected")
    for kind, count in sorted(struck.items()):
        print(f"  {kind:28}{count:8}")

    calls = Counter(call.way for call in history.all(Called))
    taken = Counter(step.op for plan in history.all(Planned) for step in plan.steps)
    for title, counts in (("calls", calls), ("file operations", taken)):
        print(f"{title}: {counts.total()}", end=" ")
        print(f"({', '.join(f'{count} {name}' for name, count in counts.most_common())})")

    checked: Counter[str] = Counter(dict.fromkeys(PROMISES, 0))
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

    print(f"{'promise':32}{'checked':>8}{'broken':>8}")
    for promise, count in checked.items():
        note = "" if count else "  NEVER EXERCISED"
        print(f"  {promise:30}{count:8}{broken[promise]:8}{note}")
    passed = not broken and all(checked.values())
    if samples := history.all(Sampled):
        passed &= levels_off(samples)
    print("passed" if passed else "FAILED")
    return passed
