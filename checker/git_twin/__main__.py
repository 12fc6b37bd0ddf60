"""The command line: `python3 -m checker.git_twin --help`."""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import Value
from pathlib import Path
from random import Random

from ..local_cluster import Cluster, program
from . import story
from .pair import Difference, Seed

SPARED_SHARE_MIN = 0.25
"""The share of statuses that the hook must speed up. Many steps rightly get plain git."""

_seeds_taken = Value("i", 0)


def _next_seed(options: argparse.Namespace) -> int | None:
    with _seeds_taken.get_lock():
        taken = _seeds_taken.value
        _seeds_taken.value += 1
    return int(options.first + taken) if taken < options.seeds else None


def _work(options: argparse.Namespace) -> dict[Path, Counter[str]]:
    """Plays seeds until none is left, and returns what it counted for each git."""
    counts: dict[Path, Counter[str]] = {git: Counter() for git in options.git}
    with tempfile.TemporaryDirectory(prefix="git-twin-") as home:
        os.chmod(home, 0o755)
        os.environ["HOME"] = home  # The libraries read the user's settings.
        cluster = Cluster(options.forklog, Path(home, "cluster"))
        try:
            cluster.up("--servers=1", "--hosts=2", *["--runtime=runc"] * options.overlay)
            while (number := _next_seed(options)) is not None:
                git = options.git[number % len(options.git)]
                counts[git] += _play(options, cluster, number, git, Path(home, "twins"))
        finally:
            cluster.down()
    return counts


def _play(
    options: argparse.Namespace, cluster: Cluster, number: int, git: Path, twins: Path
) -> Counter[str]:
    random = Random(number)
    as_nobody = random.random() < 0.25 and os.geteuid() == 0
    seed = Seed(cluster, random, git, as_nobody, options.break_hook, options.overlay)
    seed.counts["seeds"] += 1
    seed.counts["seeds as an ordinary user"] += as_nobody or os.geteuid() != 0
    twins.mkdir()
    try:
        story.play(seed, twins, options.episodes)
    except Exception as error:
        differs = isinstance(error, Difference)
        seed.counts["seeds that differ" if differs else "seeds that broke off"] += 1
        what = str(error) if differs else traceback.format_exc()
        (options.out / f"{number}.log").write_bytes(os.fsencode("\n".join([*seed.log, what, ""])))
        print(f"\nseed {number}, {git}: {seed.log[-1]}\n{what[:1500]}", flush=True)
    finally:
        shutil.rmtree(twins)
    return seed.counts


def _report(git: Path, counts: Counter[str], options: argparse.Namespace) -> bool:
    print(f"\n{subprocess.check_output([git, '--version'], text=True).strip()}")
    for name in sorted({*counts, "seeds that differ"}):
        print(f"{counts[name]:8} {name}")
    if counts["seeds that broke off"]:
        return False
    if options.break_hook:
        return counts["seeds that differ"] > counts["seeds"] / 2
    for kind in ("files", "directories"):
        if counts[f"statuses that skipped {kind}"] <= SPARED_SHARE_MIN * counts["statuses"]:
            print(f"the hook seldom let git skip {kind}, so this run shows little")
            return False
    return not counts["seeds that differ"]


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m checker.git_twin")
    parser.add_argument("--forklog", type=lambda name: str(program(name)), default="forklog")
    parser.add_argument(
        "--git", type=program, action="append", help="a git to use; seeds take them in turn"
    )
    parser.add_argument("--first", type=int, default=1, help="the first seed")
    parser.add_argument("--seeds", type=int, default=24)
    parser.add_argument("--episodes", type=int, default=4, help="forks and the like in each seed")
    parser.add_argument("--jobs", type=int, default=4, help="seeds at once, each with a cluster")
    parser.add_argument("--out", type=Path, help="where to log the seeds that fail")
    parser.add_argument("--overlay", action="store_true", help="work in containers on overlays")
    parser.add_argument(
        "--break-hook",
        action="store_true",
        help="drop a path from each of the hook's answers, and pass only if most seeds differ",
    )
    return parser


def main() -> None:
    options = _parser().parse_args()
    options.git = options.git or [program("git")]
    options.out = options.out or Path(tempfile.mkdtemp(prefix="git-twin-logs-"))
    options.out.mkdir(parents=True, exist_ok=True)
    os.umask(0o022)
    # Each worker then takes its cluster down, as it does after Ctrl-C.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.stdout.reconfigure(errors="backslashreplace")  # type: ignore[union-attr]
    jobs = min(options.jobs, options.seeds)
    with ProcessPoolExecutor(jobs) as workers:
        counted = list(workers.map(_work, [options] * jobs))
    totals = {git: sum((it[git] for it in counted), Counter[str]()) for git in options.git}
    verdicts = [_report(git, counts, options) for git, counts in totals.items()]
    for library in ("dulwich", "gitpython", "pygit2"):
        if not options.break_hook and not any(it[f"writes by {library}"] for it in totals.values()):
            print(f"{library} never wrote an index, so this run shows little")
            verdicts.append(False)
    if any(options.out.iterdir()):
        print(f"\nthe commands of each seed that failed are in {options.out}")
    else:
        options.out.rmdir()
    sys.exit(0 if all(verdicts) else 1)


if __name__ == "__main__":
    main()
