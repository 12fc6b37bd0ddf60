"""The command line: `python3 -m checker.build_twin --help`."""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from ..local_cluster import Cluster
from . import history
from .compare import BUILDS, MIXED, STALE, Comparison
from .projects import PROJECTS
from .worlds import Sessions

BROKEN = "FAULT: the history broke off"
BUILDS_PER_SEED_MIN = 3
"""With fewer, most merges conflicted or were stale under git too, and the run shows little."""


def _variables(tsc: Path, cluster: Path) -> dict[str, str]:
    """The toolchain is named directly, since commands get a home of their own."""
    toolchain = subprocess.check_output(["rustc", "--print", "sysroot"], text=True).strip()
    git = {f"GIT_{who}_NAME": "twin" for who in ("AUTHOR", "COMMITTER")}
    return git | {
        "EMAIL": "twin@example.invalid",
        "GIT_CONFIG_GLOBAL": os.devnull,
        "GIT_CONFIG_NOSYSTEM": "1",
        "PATH": f"{toolchain}/bin:{tsc.parent}:{os.environ['PATH']}",
        "CARGO_HOME": "/nonexistent",
        "FORKLOG_CLUSTER": str(cluster),
    }


def _compare(options: argparse.Namespace, home: Path) -> Counter[tuple[str, str]]:
    """What happened, counted for each project."""
    cluster = Cluster(str(options.forklog), home / "cluster")
    variables = _variables(options.tsc, home / "cluster")

    def play(seed: int) -> Counter[tuple[str, str]]:
        project = PROJECTS[seed % len(PROJECTS)]
        comparison = Comparison(project, history.make(project, Random(seed)), variables)
        try:
            comparison.run(Sessions(cluster, variables), base)
        except Exception:
            comparison.counts[BROKEN] += 1
            comparison.log.append(traceback.format_exc())
        if faults := [it for it in (STALE, MIXED, BROKEN) if comparison.counts[it]]:
            (options.out / f"{seed}.log").write_text("\n".join([project.name, *comparison.log, ""]))
            print(f"seed {seed}, {project.name}: {'; '.join(faults)}", flush=True)
        counts = comparison.counts + Counter(["histories"])
        return Counter({(project.name, what): count for what, count in counts.items()})

    workers = ThreadPoolExecutor(options.jobs)
    try:
        cluster.up("--servers=1", "--hosts=1")
        (home / "empty").mkdir()
        base = cluster.call("import", home / "empty")["base"]
        seeds = range(options.first, options.first + options.seeds)
        chosen = [it for it in seeds if options.only in PROJECTS[it % len(PROJECTS)].name]
        return sum(workers.map(play, chosen), Counter())
    finally:
        workers.shutdown(cancel_futures=True)
        cluster.down()


def _program(name: str) -> Path:
    if (found := shutil.which(name)) is None:
        raise argparse.ArgumentTypeError(f"{name} is not a program")
    return Path(found).absolute()


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m checker.build_twin")
    parser.add_argument("--forklog", type=_program, default="forklog")
    parser.add_argument("--tsc", type=_program, default="tsc")
    parser.add_argument("--first", type=int, default=1, help="the first seed")
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--only", default="", help="skip projects that lack this in their names")
    parser.add_argument("--jobs", type=int, default=4, help="histories at once")
    parser.add_argument("--out", type=Path, help="where to log the histories that fail")
    options = parser.parse_args()
    options.out = options.out or Path(tempfile.mkdtemp(prefix="build-twin-logs-"))
    options.out.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="build-twin-") as home:
        counts = _compare(options, Path(home))

    totals: Counter[str] = Counter({STALE: 0, MIXED: 0})
    for (project, what), count in sorted(counts.items()):
        totals[what] += count
        print(f"{count:8} {project}: {what}")
    print("\n".join(["", *(f"{count:8} {what}" for what, count in sorted(totals.items()))]))
    if any(options.out.iterdir()):
        sys.exit(f"\neach history that failed is in {options.out}")
    options.out.rmdir()
    if totals[BUILDS] < BUILDS_PER_SEED_MIN * max(totals["histories"], 1):
        sys.exit("few merges were compared, so this run shows little")


if __name__ == "__main__":
    main()
