"""Runs Harbor and Inspect side by side while nodes fail at random, and checks each call and score.

    FORKLOG_BIN=target/release/forklog .venv/bin/python journal/experiments/adapters_record.py OUT SEED SECONDS [WORD...]

The words are `carry-on`, `overlay`, `runsc`, `open`, and `drains` for no fault but drains.
A trial must have the reward that its agent aimed at, or be marked as disturbed for a cause.
"""

import json
import os
import shutil
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from itertools import count
from pathlib import Path
from random import Random
from typing import Any

HERE = Path(__file__).resolve().parent
sys.path[:0] = [str(HERE.parents[1] / it) for it in ("scenarios", ".", "python/tests")]

import adapters_agent  # noqa: E402
from adapters.spot_jobs import COMPOSE  # noqa: E402
from harness import Cluster, Scene, sh  # noqa: E402
from harness import cluster as harness  # noqa: E402
from harness.labs import harbor_job, in_lab, reward_of, verifier, with_programs  # noqa: E402

OUT, SEED, SECONDS, WORDS = (
    Path(sys.argv[1]).resolve(),
    sys.argv[2],
    float(sys.argv[3]),
    sys.argv[4:],
)
FAULTS = ["drain"] * 2 + [
    "host-kill",
    "host-freeze",
    "server-kill",
    "server-freeze",
    "outage",
    "errors",
]
BATCH = 18
# A dead host's callers hear of it this much later.
AFTERMATH_SECONDS = 12
Trial = tuple[str, float | None, str | None, str, str]
"""Its name, its score, its error, and when it began and ended."""
struck: list[dict[str, Any]] = []
counts = Counter[str]()


def strike(cluster: Cluster, is_over: Any) -> None:
    random = Random(SEED)

    def order(*words: object) -> None:
        any(cluster.run("cluster", *words).code == 0 for _ in range(5))

    while not time.sleep(random.uniform(1, 8)) and not is_over():
        fault = "drain" if "drains" in WORDS else random.choice(FAULTS)
        seconds, (kind, _, blow) = (
            random.choice([0.5, 1.5, 5, 12]),
            fault.partition("-"),
        )
        node = (
            f"server-{random.randrange(2)}"
            if kind == "server"
            else f"host-{random.randrange(3)}"
        )
        began = time.time()
        if fault == "drain":
            order("drain", node, "--deadline=1h", "--wait")
            order("drain", node, "--undo")
        elif blow:
            order(blow, node)
            time.sleep(seconds)
            order("thaw" if blow == "freeze" else "restart", node)
        else:
            order("faults", "--outage" if fault == "outage" else "--error-rate=0.2")
            time.sleep(seconds)
            order("faults", "--latency-ms=15")
        struck.append(
            {"fault": fault, "node": node, "began": began, "ended": time.time()}
        )
        counts[f"fault: {fault}"] += 1


def run_harbor(cluster: Cluster, end: float) -> list[Trial]:
    sh(
        f"mkdir -p task/environment; cd task; echo Go. > instruction.md; {verifier(adapters_agent.CHECK)}",
        Path(),
    )
    Path("task/task.toml").write_text(
        '[environment]\ndocker_image = "task"\nnetwork_mode = "no-network"\n'
    )
    results: list[dict[str, Any]] = []
    while time.monotonic() < end:
        results = harbor_job(
            cluster, "adapters_agent:ForHarbor", f"--n-attempts={BATCH}", "-n6"
        )
    return [
        (
            it["trial_name"],
            reward_of(it) if it["reward_valid"] else None,
            (error := it["exception_info"])
            and f"{error['exception_type']}: {error['exception_message']}",
            it["started_at"],
            it["finished_at"],
        )
        for it in results
    ]


def run_inspect(cluster: Cluster, end: float) -> list[Trial]:
    Path("compose.yaml").write_text(COMPOSE)
    trials, numbers = list[Trial](), count()
    while time.monotonic() < end:
        names = [f"sample-{next(numbers)}" for _ in range(BATCH)]
        trials += in_lab(
            cluster, f"import adapters_agent; answer = adapters_agent.evaluate({names})"
        )
    return trials


def hold(promise: str, is_kept: bool, *why: object) -> None:
    counts[f"{'kept' if is_kept else 'BROKEN'}: {promise}"] += 1
    if not is_kept:
        print("BROKEN", promise, repr(why)[-1200:])


def judge(
    framework: str, mark: str, trials: list[Trial], events: list[dict[str, Any]]
) -> None:
    for name, score, error, *times in trials:
        own = [it for it in events if it["trial"] == name]
        failures = [it for it in own if it["event"] == "failed"]
        counts.update(f"call: {it['call']}" for it in own if "call" in it)
        counts[f"{framework}: {'disturbed' if score is None else 'scored'}"] += 1
        wrong = [it for it in own if it["event"] == "wrong"]
        if score is not None:
            hold(
                "a scored trial's calls all had their own answers",
                not wrong and not failures,
                name,
                wrong,
                failures,
            )
            hold(
                "a score is the one that the agent earned",
                score == own[0]["reward"],
                name,
                score,
            )
            continue
        began, ended = (datetime.fromisoformat(it).timestamp() for it in times)
        causes = [
            it
            for it in struck
            if it["began"] < ended and it["ended"] + AFTERMATH_SECONDS > began
        ]
        hold(
            "a disturbed trial had no wrong answer before its first error",
            not wrong,
            name,
            wrong,
        )
        hold(
            "a trial with no score is marked as disturbed",
            mark in (error or ""),
            name,
            error,
        )
        hold(
            "a trial is disturbed only by a fault, which no drain is",
            any(it["fault"] != "drain" for it in causes),
            name,
            error,
        )


def main() -> bool:
    harness.PATIENCE = 900
    with Scene() as scene, ThreadPoolExecutor() as pool:
        os.chdir(scene.directory)
        flags = ["--server-arg=--default-file-system=overlay"] * ("overlay" in WORDS)
        runtime = "runsc" if "runsc" in WORDS else "runc"
        cluster = scene.up(f"--runtime={runtime}", *flags, servers=2, hosts=3, shards=2)
        cluster.image(with_programs("bash", "tar"), "--name=task")
        cluster.environment |= {
            "SEED": SEED,
            "FORKLOG_CARRY_ON": str(int("carry-on" in WORDS)),
        }
        cluster.environment |= {"FORKLOG_FSYNC": "wait"} if "open" in WORDS else {}
        cluster.call("cluster", "faults", "--latency-ms=15")
        shutil.copy(adapters_agent.__file__, ".")
        jobs = [
            pool.submit(it, cluster, time.monotonic() + SECONDS)
            for it in (run_harbor, run_inspect)
        ]
        strike(cluster, lambda: all(it.done() for it in jobs))
        trials = [it.result() for it in jobs]
        events = list(map(json.loads, Path("calls.jsonl").read_text().splitlines()))
        OUT.write_text(
            json.dumps({"faults": struck, "trials": trials, "events": events})
        )
        judge("Harbor", "RuntimeRequestError", trials[0], events)
        judge("Inspect", "forklog.errors.", trials[1], events)
        counts["Harbor: moves"] = sum(
            it.read_text().count("\n")
            for it in Path().glob("jobs/*/*/forklog-moves.jsonl")
        )
        hold("check finds no damage", cluster.run("check").code == 0)
        is_broken = any(it.startswith("BROKEN") for it in counts)
        for node in ("server-0", "server-1", "host-0", "host-1", "host-2") * is_broken:
            Path(f"{OUT}.{node}.log").write_text(cluster.log(node))
    for event, number in sorted(counts.items()):
        print(f"{number:7} {event}")
    for group in ("call", "fault"):
        print(
            group,
            sum(number for event, number in counts.items() if event.startswith(group)),
        )
    return not is_broken


sys.exit(not main())
