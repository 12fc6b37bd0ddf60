"""The command line: `python3 -m checker.merge_twin --help`."""

import argparse
import os
import signal
import sys
import tempfile
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from ..local_cluster import Cluster, program
from .history import APPLIED, Facts, Workspace, play

FAULTS = "histories with a fault"


def _compare(options: argparse.Namespace, home: Path) -> Counter[str]:
    cluster = Cluster(str(options.forklog), home / "cluster")
    variables = {f"GIT_{who}_NAME": "twin" for who in ("AUTHOR", "COMMITTER")} | {
        "EMAIL": "twin@example.invalid",
        "GIT_CONFIG_GLOBAL": os.devnull,
        "GIT_CONFIG_NOSYSTEM": "1",
        "PATH": os.environ["PATH"],
        "FORKLOG_CLUSTER": str(home / "cluster"),
    }
    workspace = Workspace(cluster, variables)
    starts: list[tuple[str, Facts]] = []

    def play_seed(seed: int) -> Counter[str]:
        log: list[str] = []
        start, facts = starts[seed % len(starts)]
        try:
            counts, faults = play(workspace, start, facts, Random(seed), log)
        except Exception:
            counts, faults = Counter(), ["the history broke off", traceback.format_exc()]
        if faults:
            (options.out / f"{seed}.log").write_text("\n".join([*log, *faults, ""]))
            print(f"seed {seed}: {faults[0][:200]}", flush=True)
            counts[FAULTS] += 1
        return counts

    workers = ThreadPoolExecutor(options.jobs)
    try:
        cluster.up("--servers=1", "--hosts=1")
        (home / "empty").mkdir()
        base = cluster.call("import", home / "empty")["base"]
        for kind in ("loose", "packed"):
            session = str(cluster.call("create", base)["session"])
            script = f"(set -e; make_project {kind}) >&2; [ $? = 0 ] || exit"
            starts.append((session, workspace.run(session, script)))
        seeds = range(options.first, options.first + options.seeds)
        return sum(workers.map(play_seed, seeds), Counter())
    finally:
        workers.shutdown(cancel_futures=True)
        cluster.down()


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m checker.merge_twin")
    parser.add_argument("--forklog", type=program, default="forklog")
    parser.add_argument("--first", type=int, default=1, help="the first seed")
    parser.add_argument("--seeds", type=int, default=60)
    parser.add_argument("--jobs", type=int, default=4, help="histories at once")
    parser.add_argument("--out", type=Path, help="where to log the histories that fail")
    options = parser.parse_args()
    options.out = options.out or Path(tempfile.mkdtemp(prefix="merge-twin-logs-"))
    options.out.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="merge-twin-") as home:
        counts = _compare(options, Path(home))

    print("\n".join(f"{count:8} {what}" for what, count in sorted(counts.items())))
    if counts[FAULTS]:
        sys.exit(f"\neach history that failed is in {options.out}")
    options.out.rmdir()
    if counts[APPLIED] < options.seeds:
        sys.exit("few merges applied, so this run shows little")


if __name__ == "__main__":
    main()
