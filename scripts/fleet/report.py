"""Prints where the time of each phase went, from a directory that has each machine's records."""

import bisect
import gzip
import itertools
import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from gauges import CPU_STATES


class Call(NamedTuple):
    name: str
    host: str
    began: float
    ended: float
    outcome: str


class Machine:
    def __init__(self, directory: Path) -> None:
        self.name, self.role = directory.name, (directory / "role").read_text().strip()
        text = gzip.decompress((directory / "gauges.jsonl.gz").read_bytes())
        # The last line may have been under way.
        self.samples = [json.loads(line) for line in text.split(b"\n")[:-1]]

    def growth(
        self, kind: str, began: float, ended: float
    ) -> tuple[float, Counter[str]]:
        """How long the samples that enclose this time are apart, and what each figure gained."""
        samples = [it for it in self.samples if kind in it]
        if not samples:
            return 0, Counter()
        times = [it["at"] for it in samples]
        chosen = samples[
            max(bisect.bisect(times, began) - 1, 0) : bisect.bisect(times, ended) + 1
        ]
        gains = Counter[str]()
        for old, new in itertools.pairwise(it[kind] for it in chosen):
            # A counter falls when its program restarts.
            gains.update(
                {name: max(it - old.get(name, 0), 0) for name, it in new.items()}
            )
        return chosen[-1]["at"] - chosen[0]["at"], gains


def shares(values: Iterable[float], *fractions: float) -> list[float]:
    ranked = sorted(values)
    return [ranked[min(int(len(ranked) * it), len(ranked) - 1)] for it in fractions]


def row(*cells: object) -> None:
    print(
        "|",
        " | ".join(f"{it:.2f}" if isinstance(it, float) else str(it) for it in cells),
        "|",
    )


def header(*cells: str) -> None:
    print()
    row(*cells)
    print("|---" * len(cells) + "|")


def finishes(calls: Iterable[Call], start: float) -> dict[str, float]:
    """When each host had ended the last of these calls."""
    return {it.host: it.ended - start for it in sorted(calls, key=lambda it: it.ended)}


def print_calls(by_name: dict[str, list[Call]], start: float) -> None:
    header(
        "call",
        "count",
        "failed",
        "half of the hosts done, s",
        "90%",
        "last",
        "p50, s",
        "p99",
        "worst",
    )
    for name, calls in by_name.items():
        failed = dict(Counter(it.outcome for it in calls if it.outcome != "ok")) or 0
        hosts = shares(finishes(calls, start).values(), 0.5, 0.9, 1)
        row(
            name,
            len(calls),
            failed,
            *hosts,
            *shares((it.ended - it.began for it in calls), 0.5, 0.99, 1),
        )


def print_machines(
    groups: dict[str, list[Machine]], began: float, ended: float
) -> None:
    cores = (
        "user",
        "system",
        "softirq",
        "steal",
        "iowait",
        "idle",
        "cpu_forklog",
        "cpu_tunnel",
    )
    header(
        "machines",
        "count",
        *(f"{it}, %" for it in cores),
        "disk busy, %",
        "MB/s sent",
        "CPU-s",
    )
    for label, machines in groups.items():
        seconds, total = 0.0, Counter[str]()
        for machine in machines:
            took, gains = machine.growth("machine", began, ended)
            seconds += took
            total.update(gains)
        if whole := sum(total[it] for it in CPU_STATES):
            percents = [round(100 * total[it] / whole) for it in cores]
            rate = round(total["sent"] / seconds / 1e6, 1)
            busy = round(whole - total["idle"] - total["iowait"] - total["steal"])
            row(
                label,
                len(machines),
                *percents,
                round(100 * total["disk"] / seconds),
                rate,
                busy,
            )


def print_waits(role: str, machines: list[Machine], began: float, ended: float) -> None:
    total = Counter[str]()
    for machine in machines:
        total.update(machine.growth("metrics", began, ended)[1])
    sums = [(name, it) for name, it in total.most_common() if "_seconds_sum" in name][
        :14
    ]
    if sums:
        header(f"what {role}s timed", "count", "mean, ms")
    for name, seconds in sums:
        if count := total[name.replace("_sum", "_count")]:
            row(
                name.replace("_seconds_sum", ""),
                round(count),
                round(1000 * seconds / count),
            )


def print_descriptors(servers: list[Machine], began: float, ended: float) -> None:
    """The most that each server had open at once, in all and in each of its shares."""
    peaks = defaultdict[str, Counter[str]](Counter)
    for server in servers:
        for sample in server.samples:
            figures = sample.get("machine") or sample["metrics"]
            if began <= sample["at"] <= ended:
                peaks[server.name] |= Counter(figures)
    names = {name for it in peaks.values() for name in it}
    kinds = sorted(it for it in names if it.partition("{")[0] == "descriptors")
    header("most descriptors", *((it.split('"')[1:] or ["all"])[0] for it in kinds))
    for name, peak in sorted(peaks.items()):
        row(name, *(round(peak[it]) for it in kinds))


def print_turns(calls: list[Call], start: float) -> None:
    header("turns begun at, s", "count", "failed", "p50, s", "p99", "worst")
    windows = defaultdict(list)
    for call in calls:
        windows[int(call.began - start) // 5 * 5].append(call)
    for at, window in sorted(windows.items()):
        times = shares((it.ended - it.began for it in window), 0.5, 0.99, 1)
        row(at, len(window), sum(it.outcome != "ok" for it in window), *times)


def report(phase: str, calls: list[Call], machines: list[Machine]) -> None:
    start, by_name = calls[0].began, defaultdict(list)
    for call in calls:
        by_name[call.name].append(call)
    work = [it for it in calls if it.name != "turn"] or calls
    hosts = finishes((it for it in work if it.host and it.name != "merge"), start)
    most = start + shares(hosts.values(), 0.9)[0]
    print(
        f"\n## {phase}: from {start:.1f}, {max(it.ended for it in work) - start:.1f} s"
    )
    print_calls(by_name, start)
    roles = defaultdict(list)
    for machine in machines:
        roles[machine.role].append(machine)
    print(f"\nUntil 90% of the hosts were done, at {most - start:.1f} s:")
    print_machines(
        roles | {it.name: [it] for it in roles["store"] + roles["server"]}, start, most
    )
    for role, members in roles.items():
        print_waits(role, members, start, most)
    print_descriptors(roles["server"], start, max(it.ended for it in calls))
    # A host is named MACHINE-NUMBER.
    ends = {
        host.rpartition("-")[0]: at
        for host, at in sorted(hosts.items(), key=lambda it: it[1])
    }
    loads = Counter(it.host.rpartition("-")[0] for it in work)
    ranked = sorted(
        (it for it in machines if it.name in ends), key=lambda it: ends[it.name]
    )
    print("\nThe first machine, the middle one and the last, over the same time:")
    chosen = [ranked[0], ranked[len(ranked) // 2], *ranked[-5:]]
    labels = {
        f"{it.name}: {ends[it.name]:.1f} s, {loads[it.name]} calls": [it]
        for it in chosen
    }
    print_machines(labels, start, most)
    if "turn" in by_name:
        print_turns(by_name["turn"], start)


if __name__ == "__main__":
    top = Path(sys.argv[1])
    phases = defaultdict(list)
    for file in top.glob("*/calls-*.json.gz"):
        for phase, *fields in json.loads(gzip.decompress(file.read_bytes()))["calls"]:
            phases[phase].append(Call(*fields))
    machines = [Machine(it.parent) for it in top.glob("*/gauges.jsonl.gz")]
    for calls in phases.values():
        calls.sort(key=lambda it: it.began)
    for phase, calls in sorted(phases.items(), key=lambda it: it[1][0].began):
        report(phase, calls, machines)
