"""Prints how the storms of `machine simulate` grew with the servers, and which machines were busy."""

import json
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

from gauges import CPU_STATES
from report import Machine, header, row


def busy_percent(machine: Machine, began: float, ended: float) -> int:
    gains = machine.growth("machine", began, ended)[1]
    whole = sum(gains[it] for it in CPU_STATES)
    return round(100 * (whole - gains["idle"] - gains["iowait"]) / (whole or 1))


def main(top: Path) -> None:
    machines = [Machine(it.parent) for it in top.glob("*/gauges.jsonl.gz")]
    machines.sort(key=lambda it: (len(it.name), it.name))
    by_role = {
        role: [it for it in machines if it.role == role]
        for role in ("server", "host", "store")
    }
    storms: dict[tuple[int, int], list[dict[str, Any]]] = defaultdict(list)
    for file in top.glob("*/storm-*.json"):
        _, count, moment = file.stem.split("-")
        storms[int(count), int(moment)].append(json.loads(file.read_text() or "{}"))
    header(
        "servers",
        "resumes",
        "served after, s",
        "resumes a second",
        "for each server, over the first row's",
        "saves' p99 over calm",
        *(f"busiest {role}, %" for role in by_role),
    )
    first_rate = None
    for (servers, at), shares in sorted(storms.items()):
        whole = [it for it in shares if "resumes" in it]
        if len(whole) < len(by_role["host"]):
            row(servers, f"only {len(whole)} machines' shares succeeded")
            continue
        resumes = sum(it["resumes"] for it in shares)
        seconds = max(it["served"]["worst"] for it in shares)
        first_rate = first_rate or resumes / seconds / servers
        slowdowns = [
            it["storm_sync"]["p99"] / it["calm_sync"]["p99"]
            for it in shares
            if it["storm_sync"]["count"]
        ]
        in_use = by_role | {"server": by_role["server"][:servers]}
        row(
            servers,
            resumes,
            seconds,
            round(resumes / seconds),
            resumes / seconds / servers / first_rate,
            max(slowdowns, default="no saves"),
            *(
                max(busy_percent(it, at, at + seconds) for it in group)
                for group in in_use.values()
            ),
        )


if __name__ == "__main__":
    main(Path(sys.argv[1]))
